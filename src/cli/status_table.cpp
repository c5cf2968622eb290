#include "cli/status_table.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <vector>

#include "cli/text_table.h"
#include "core/geometry.h"
#include "protocol/codec/backup_status.h"
#include "protocol/codec/replica_state.h"
#include "protocol/codec/slow_machine.h"
#include "protocol/codec/stage_timers.h"

namespace nimbara::cli {
namespace {

using std::to_string;

constexpr int max_event_count = 10;

const char* describe_state(const proto::Status::Node& node) {
  if (node.is_closed()) return "closed";
  return node.is_draining() ? "draining" : "open";
}

// The outermost partitions extend to the end of the coordinate range.
std::string format_range(std::int32_t minimum, std::int32_t maximum) {
  const auto format_edge = [](std::int32_t edge) {
    const bool is_unbounded = edge == INT32_MIN || edge == INT32_MAX;
    return is_unbounded ? "" : fmt::format("{:.0f}", to_meters(edge));
  };
  return format_edge(minimum) + ".." + format_edge(maximum);
}

std::string format_replicas(const proto::Status& status) {
  std::vector<Row> rows{{"REPLICA", "STATE", "MATCH INDEX"}};
  for (const auto& replica : status.replicas()) {
    rows.push_back(
        {replica.address(), describe_replica_state(replica), to_string(replica.match_index())});
  }
  return format_rows(rows);
}

std::string format_loaded_version(const proto::Status::Node& node, std::uint64_t saved_version) {
  if (!node.has_loaded_version()) return "none";
  if (node.loaded_version() == saved_version) return to_string(saved_version);
  return fmt::format("{} of {}", node.loaded_version(), saved_version);
}

std::string format_nodes(const proto::Status& status) {
  std::vector<Row> rows{
      {"NODE", "SESSION", "STATE", "OBJECTS", "MOVING", "ROUND TRIP", "WORLD VERSION"}};
  for (const auto& node : status.nodes()) {
    rows.push_back({node.node_name(), to_string(node.session()), describe_state(node),
                    to_string(node.object_count()), to_string(node.moving_object_count()),
                    fmt::format("{:.1f} ms", node.round_trip_us() / 1e3),
                    format_loaded_version(node, status.definition_version())});
  }
  return format_rows(rows);
}

std::string format_instances(const proto::PartitionMap::Partition& partition) {
  const std::uint32_t first = partition.first_instance();
  if (!partition.has_last_instance()) return first == 0 ? "all" : fmt::format("from {}", first);
  return first == partition.last_instance()
             ? to_string(first)
             : fmt::format("{} to {}", first, partition.last_instance());
}

std::string format_partitions(const proto::Status& status) {
  std::vector<Row> rows{{"PARTITION", "SESSION", "X (m)", "Y (m)", "INSTANCES", "ROOTS", "PLAYERS",
                         "STEP COST", "CLOCK"}};
  for (const auto& entry : status.partitions()) {
    const proto::Rectangle& area = entry.partition().area();
    rows.push_back({to_string(entry.partition().id()), to_string(entry.partition().session()),
                    format_range(area.min_x(), area.max_x()),
                    format_range(area.min_y(), area.max_y()), format_instances(entry.partition()),
                    to_string(entry.root_count()), to_string(entry.player_count()),
                    fmt::format("{:.1f} ms", entry.load().step_cost_us() / 1e3),
                    fmt::format("{:.0f}%", entry.load().clock_rate_permille() / 10.0)});
  }
  return format_rows(rows);
}

std::string format_voice_servers(const proto::Status& status) {
  if (status.voice_servers().empty()) return "";
  std::vector<Row> rows{{"VOICE SERVER", "PLAYERS", "SPEAKERS"}};
  for (const auto& server : status.voice_servers()) {
    rows.push_back({server.address().empty() ? "unadvertised" : server.address(),
                    to_string(server.player_count()), to_string(server.speaker_count())});
  }
  return format_rows(rows);
}

std::string format_stages(const proto::Status& status) {
  std::vector<Row> rows{{"STAGE", "SAMPLES", "P50", "P99"}};
  for (const auto& stage : status.stages()) {
    rows.push_back({get_stage_name(stage.stage()), to_string(stage.count()),
                    fmt::format("{:.1f} ms", stage.p50_us() / 1e3),
                    fmt::format("{:.1f} ms", stage.p99_us() / 1e3)});
  }
  return format_rows(rows);
}

std::string format_events(const proto::Status& status) {
  std::vector<Row> rows{{"TIME (UTC)", "EVENT", "DESCRIPTION"}};
  const int first_index = std::max(0, status.events_size() - max_event_count);
  for (int index = first_index; index < status.events_size(); ++index) {
    const auto& event = status.events(index);
    rows.push_back({fmt::format("{:%F %T}", fmt::gmtime(event.wall_time_us() / 1'000'000)),
                    event.type(), event.description()});
  }
  return format_rows(rows);
}

std::string format_messages(const proto::Status& status) {
  const proto::GrowthRestrictions& restrictions = status.restrictions();
  std::string text;
  if (status.pending_message_count() != 0) {
    text += fmt::format("Messages: {} pending, {} bytes\n", status.pending_message_count(),
                        status.message_byte_count());
  }
  if (restrictions.is_message_backlog_full()) {
    text += "Pending messages are at their limit: new ones are refused\n";
  } else if (!restrictions.blocked_senders().empty()) {
    text += fmt::format("Senders at their limit of pending messages: {}, such as object {}\n",
                        restrictions.blocked_senders_size(), restrictions.blocked_senders(0));
  }
  if (restrictions.is_state_full()) {
    text += fmt::format(
        "This shard's state, with {} bytes, or another's is at its limit: new objects are "
        "refused\n",
        status.state_byte_count());
  }
  if (restrictions.is_waking_restricted()) {
    text += "A shard's awake objects are at their limit: large dormant groups don't wake\n";
  }
  for (const proto::Status::RecoveryAccount& account : status.recovery_accounts()) {
    text += fmt::format("Undeliverable goods: recovery account {} holds {} money and {} items\n",
                        account.id(), account.balance(), account.item_count());
  }
  return text;
}

std::string format_quarantine(const proto::Status& status) {
  std::string text;
  for (const proto::Quarantine::Entry& entry : status.quarantined_handlers()) {
    text += fmt::format("Quarantined: {}, because the log rejected its batch: {}\n",
                        entry.handler(), entry.rejection_detail());
  }
  return text;
}

std::string format_pending_indexes(const proto::Status& status) {
  std::string text;
  for (const proto::Status::PendingIndex& index : status.pending_indexes()) {
    text += fmt::format("Queries wait for the index of {} by {}: ", index.type_name(),
                        fmt::join(index.field_names(), ", "));
    text += index.has_filled_percent()
                ? fmt::format("it is {}% filled\n", index.filled_percent())
                : fmt::format("at least {} objects await their migration, such as {}\n",
                              index.outdated_object_count(), index.outdated_object());
  }
  return text;
}

std::string format_slow_machines(const proto::Status& status) {
  std::string text;
  for (const proto::SlowMachine& machine : status.slow_machines()) {
    text += fmt::format("The {}\n", describe_slow_machine(machine));
  }
  return text;
}

std::string format_recovery_fence(const proto::Status& status) {
  if (!status.has_recovery_fence()) return "";
  const proto::Status::RecoveryFence& fence = status.recovery_fence();
  std::string text = "Fenced: this shard serves nothing after a forced recovery\n";
  for (const std::uint32_t shard : fence.awaited_shards())
    text += fmt::format("  Waiting for the leader of shard {}\n", shard);
  for (const std::string& gap : fence.gaps()) text += fmt::format("  Gap: {}\n", gap);
  if (fence.gaps().empty()) return text;
  return text +
         "  It can't resume. Stop the city, and create a new one with either command:\n"
         "    nimbara restore BACKUP NEW_DIRECTORY                      # Exact, as of the backup\n"
         "    nimbara restore --from-replicas DIRECTORY NEW_DIRECTORY   # Money may be wrong\n";
}

std::string format_outbox(const proto::Status& status) {
  if (status.outbox_entry_count() == 0) return "";
  return fmt::format("Outbox: {} entries for other shards, waiting for {} ms\n",
                     status.outbox_entry_count(), status.outbox_wait_ms());
}

std::string format_backup(const proto::Status& status) {
  if (!status.has_backup()) return "";
  return fmt::format("Backup: {}\n", make_printable(describe_backup(status.backup())));
}

}  // namespace

std::string format_status_table(const proto::Status& status) {
  return fmt::format("Term {}, applied index {}, {} objects, rules version {}\n", status.term(),
                     status.applied_index(), status.object_count(),
                     std::max(1U, status.rules_version())) +
         format_backup(status) + format_recovery_fence(status) + format_slow_machines(status) +
         format_quarantine(status) + format_pending_indexes(status) + format_outbox(status) +
         format_messages(status) + format_replicas(status) + format_nodes(status) +
         format_partitions(status) + format_voice_servers(status) + format_stages(status) +
         format_events(status);
}

}  // namespace nimbara::cli
