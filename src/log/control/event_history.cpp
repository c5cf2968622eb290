#include "log/control/event_history.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "protocol/codec/partition_map.h"
#include "protocol/codec/slow_machine.h"

namespace nimbara::shard {
namespace {

using Event = proto::Status::Event;
using NodeNames = std::map<SessionId, std::string>;
using Partition = proto::PartitionMap::Partition;

constexpr std::size_t max_event_count = 256;
constexpr Duration slow_machine_check_interval = 250ms;

bool is_failure(const proto::Takeover& takeover) {
  return takeover.reason() == proto::Takeover::REASON_DISCONNECTED ||
         takeover.reason() == proto::Takeover::REASON_TIMEOUT;
}

Event make_event(const std::string& type, const std::string& description) {
  Event event;
  event.set_type(type);
  event.set_description(description);
  return event;
}

Event make_area_event(const std::string& type, const std::string& description,
                      const Partition& partition) {
  Event event = make_event(type, description);
  *event.mutable_area() = partition.area();
  return event;
}

// Returns the partitions of `map` whose region differs from that of the same id in `other_map`.
std::vector<const Partition*> collect_changed_partitions(const proto::PartitionMap& map,
                                                         const proto::PartitionMap& other_map) {
  HashMap<std::uint32_t, Region> other_regions;
  for (const Partition& other : other_map.partitions()) {
    other_regions[other.id()] = get_region(other);
  }
  std::vector<const Partition*> partitions;
  for (const Partition& partition : map.partitions()) {
    const auto other = other_regions.find(partition.id());
    if (other == other_regions.end() || other->second != get_region(partition)) {
      partitions.push_back(&partition);
    }
  }
  return partitions;
}

std::string describe_node(std::uint32_t session, const NodeNames& names) {
  const auto name = names.find(SessionId{session});
  if (name == names.end() || name->second.empty()) return fmt::format("session {}", session);
  return fmt::format("node '{}'", name->second);
}

std::string describe_partition(const Partition& partition, const NodeNames& names) {
  return fmt::format("partition {} ({})", partition.id(),
                     describe_node(partition.session(), names));
}

std::vector<std::string> describe_contained(const Partition& outer,
                                            const std::vector<const Partition*>& candidates,
                                            const NodeNames& names) {
  const auto [area, instances] = get_region(outer);
  std::vector<std::string> descriptions;
  for (const Partition* candidate : candidates) {
    const Region inner = get_region(*candidate);
    if (intersect_rectangles(inner.area, area) == inner.area &&
        instances.contains(inner.instances.first) && instances.contains(inner.instances.last)) {
      descriptions.push_back(describe_partition(*candidate, names));
    }
  }
  return descriptions;
}

void append_map_events(const proto::PartitionMap& old_map, const proto::PartitionMap& new_map,
                       const NodeNames& names, std::vector<Event>& events) {
  const auto old_partitions = collect_changed_partitions(old_map, new_map);
  const auto new_partitions = collect_changed_partitions(new_map, old_map);
  for (const Partition* partition : old_partitions) {
    const std::vector<std::string> parts = describe_contained(*partition, new_partitions, names);
    if (parts.empty()) continue;
    events.push_back(make_area_event(
        parts.size() == 1 ? "move" : "split",
        fmt::format("{} became {}", describe_partition(*partition, names), fmt::join(parts, ", ")),
        *partition));
  }
  for (const Partition* partition : new_partitions) {
    const std::vector<std::string> parts = describe_contained(*partition, old_partitions, names);
    if (parts.size() < 2) continue;
    events.push_back(make_area_event(
        "merge",
        fmt::format("{} became {}", fmt::join(parts, ", "), describe_partition(*partition, names)),
        *partition));
  }
}

const char* describe_reason(const proto::Takeover& takeover) {
  switch (takeover.reason()) {
    case proto::Takeover::REASON_DISCONNECTED:
      return "disconnected";
    case proto::Takeover::REASON_TIMEOUT:
      return "timed out";
    case proto::Takeover::REASON_DRAINED:
      return "was drained";
    default:
      return "was closed";
  }
}

Event make_takeover_event(const proto::Takeover& takeover, const proto::PartitionMap& old_map,
                          const NodeNames& names, std::size_t root_count) {
  Event event = make_event("takeover", fmt::format("{} {}; {} roots were regranted",
                                                   describe_node(takeover.session(), names),
                                                   describe_reason(takeover), root_count));
  for (const Partition& partition : old_map.partitions()) {
    if (partition.session() == takeover.session()) *event.mutable_area() = partition.area();
  }
  return event;
}

}  // namespace

void EventHistory::handle_applied(LogIndex index, const proto::Record& record,
                                  const ApplyResult& result, bool is_logged) {
  state_change_count_ += result.state_change_count;
  if (record.session_record().has_handoff() || record.has_import_entries()) {
    handoff_count_ += result.granted_roots.size();
  }

  // A restarted replica replays earlier faults. The leader, which logs, applies only new records.
  const bool is_counted = is_logged || record.wall_time_us() >= start_time_us_;
  std::vector<Event> events = std::exchange(pending_events_, {});
  if (result.verdict > proto::VERDICT_DUPLICATE) {
    // The batches of a node that was taken over are expected to be rejected.
    if (is_counted && result.closed_session != SessionId{}) ++rejected_batch_count_;
    events.push_back(make_event(
        "rejection",
        fmt::format("{}: {}", proto::Verdict_Name(result.verdict), result.rejection_detail)));
  } else if (record.has_open_session() && result.verdict == proto::VERDICT_ACCEPTED) {
    events.push_back(make_event(
        "session", fmt::format("node '{}' opened session {}", record.open_session().node_name(),
                               to_number(result.opened_session))));
  } else if (record.has_takeover()) {
    if (is_counted && is_failure(record.takeover())) ++failover_count_;
    events.push_back(make_takeover_event(record.takeover(), previous_map_, node_names_,
                                         result.granted_roots.size()));
  }
  if (result.has_map_changed) {
    append_map_events(previous_map_, authority_.get_metadata().map, node_names_, events);
    previous_map_ = authority_.get_metadata().map;
  }
  if (record.has_takeover() || record.has_open_session()) copy_node_names();
  for (Event& event : events) {
    if (is_logged)
      spdlog::info("{} at index {}: {}", event.type(), to_number(index), event.description());
    event.set_index(to_number(index));
    event.set_wall_time_us(record.wall_time_us());
    events_.push_back(std::move(event));
    if (events_.size() > max_event_count) events_.pop_front();
  }
}

void EventHistory::handle_state_replaced() {
  previous_map_ = authority_.get_metadata().map;
  copy_node_names();
}

void EventHistory::copy_node_names() {
  node_names_.clear();
  for (const auto& [id, session] : authority_.get_metadata().sessions) {
    node_names_[id] = session.node_name();
  }
}

bool EventHistory::take_slow_machine_check(Instant now) {
  if (now < slow_machine_check_time_) return false;
  slow_machine_check_time_ = now + slow_machine_check_interval;
  return true;
}

void EventHistory::handle_slow_machines(const proto::Status& status) {
  auto earlier_actions = std::exchange(slow_machine_actions_, {});
  for (const proto::SlowMachine& machine : status.slow_machines()) {
    const std::string key = fmt::format("{} {}", get_role_name(machine), machine.name());
    if (!slow_machine_actions_.emplace(key, machine.action()).second) continue;
    const auto earlier_action = earlier_actions.extract(key);
    if (!earlier_action) ++slow_episode_count_;
    if (!earlier_action || earlier_action.mapped() != machine.action()) {
      pending_events_.push_back(make_event("slow", describe_slow_machine(machine)));
    }
  }
  for (const auto& [key, action] : earlier_actions) {
    pending_events_.push_back(make_event("slow", key + " no longer counts as slow"));
  }
}

void EventHistory::describe_events(LogIndex after_index, proto::Status& status) const {
  status.set_state_change_count(state_change_count_);
  status.set_slow_episode_count(slow_episode_count_);
  status.set_handoff_count(handoff_count_);
  status.set_failover_count(failover_count_);
  status.set_rejected_batch_count(rejected_batch_count_);
  for (const Event& event : events_) {
    if (LogIndex{event.index()} > after_index) *status.add_events() = event;
  }
}

}  // namespace nimbara::shard
