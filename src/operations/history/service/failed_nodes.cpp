#include "operations/history/service/failed_nodes.h"

#include <algorithm>

namespace nimbara::history {
namespace {

using enum KnownNode::State;
using NodeList = std::vector<KnownNode>;

constexpr std::ptrdiff_t max_drained_node_count = 1'024;
// Between the leaders of two shards.
constexpr std::int64_t max_clock_skew_us = 1'000'000;
// A leader replaces a failed node within this time.
constexpr std::int64_t max_takeover_delay_us = 5'000'000;

std::int64_t get_leader_start_us(const ShardMetadata& metadata) {
  return metadata.leader_starts.empty() ? 0 : metadata.leader_starts.rbegin()->second;
}

// For the records before a checkpoint. A leader that has just started may have heard no session.
std::map<SessionId, std::int64_t> estimate_record_times(const ShardMetadata& metadata) {
  const std::int64_t start_us = get_leader_start_us(metadata);
  const std::int64_t end_us = metadata.lineage.last_record().wall_time_us();
  std::map<SessionId, std::int64_t> times_us;
  for (const auto& [id, session] : metadata.sessions) {
    if (!session.is_closed() && session.last_sequence() != 0)
      times_us[id] = end_us > start_us + max_takeover_delay_us ? end_us : start_us;
  }
  return times_us;
}

bool is_running(const KnownNode& node) { return node.state == running || node.state == additional; }

bool has_open_session(const CityState::Shard& shard, const std::string& name) {
  return std::ranges::any_of(shard.authority.get_metadata().sessions, [&](const auto& entry) {
    return !entry.second.is_closed() && entry.second.node_name() == name;
  });
}

bool has_open_session(const CityState& state, const std::string& name) {
  return std::ranges::any_of(state.get_shards(),
                             [&](const auto& shard) { return has_open_session(shard, name); });
}

// Returns whether the name was known.
bool erase_node(const std::string& name, NodeList& nodes) {
  return std::erase_if(nodes, [&](const KnownNode& node) { return node.name == name; }) != 0;
}

void add_running_node(KnownNode node, bool is_new_process, NodeList& nodes) {
  const auto known = std::ranges::find(nodes, node.name, &KnownNode::name);
  if (known != nodes.end() && is_running(*known)) {
    known->shard = node.shard;
    return;
  }
  if (!erase_node(node.name, nodes) && is_new_process) {
    const auto latest = std::find_if(nodes.rbegin(), nodes.rend(), [](const KnownNode& other) {
      return !is_running(other) && other.state != changing_shard;
    });
    // A drained node may have been retired for good, so this one can still replace another.
    if (latest == nodes.rend() || latest->state == drained) node.state = additional;
    if (latest != nodes.rend()) nodes.erase(std::prev(latest.base()));
  }
  nodes.push_back(std::move(node));
}

// The history of an earlier release has no running nodes.
void add_unknown_nodes(const proto::OpenSession& open, const CityState& state, NodeList& nodes) {
  bool has_skipped_new_session = false;
  for (ShardId shard{}; const CityState::Shard& present : state.get_shards()) {
    for (const auto& [id, session] : present.authority.get_metadata().sessions) {
      const std::string& name = session.node_name();
      if (session.is_closed() ||
          (name == open.node_name() && !std::exchange(has_skipped_new_session, true))) {
        continue;
      }
      if (std::ranges::count(nodes, name, &KnownNode::name) == 0)
        nodes.push_back({name, running, shard, /*time_us=*/0});
    }
    shard = get_successor(shard);
  }
}

// If the leader has never heard the node, its replacement may have started under an earlier leader,
// or in a shard that has recovered sooner.
std::int64_t get_contact_time_us(const proto::Record& record, const DepartingNode& node,
                                 const ShardMetadata& metadata) {
  const std::uint32_t silence_ms = record.takeover().silence_ms();
  if (silence_ms == UINT32_MAX && node.last_record_time_us)
    return std::min(*node.last_record_time_us, get_leader_start_us(metadata));
  return std::max(record.wall_time_us() - std::int64_t{silence_ms} * 1'000,
                  get_leader_start_us(metadata));
}

// A replacement can open its session before the takeover, as after a power loss. Returns whether
// one has started since the last contact with the failed node.
bool assign_early_replacement(const proto::Record& record, std::int64_t contact_time_us,
                              NodeList& nodes) {
  const auto replacement = std::ranges::find_if(nodes, [&](const KnownNode& node) {
    return node.state == additional && node.time_us >= contact_time_us &&
           node.time_us <= record.wall_time_us() + max_clock_skew_us;
  });
  if (record.takeover().silence_ms() == 0 || replacement == nodes.end()) return false;
  replacement->state = running;
  return true;
}

void add_departure(ShardId shard, const proto::Record& record, const DepartingNode& departing,
                   const CityState& state, NodeList& nodes) {
  const std::string& name = departing.name;
  const ShardMetadata& metadata = state.get_shards()[to_number(shard)].authority.get_metadata();
  // A restarted node may open its session before the takeover of its former one.
  if (has_open_session(state, name)) return;
  erase_node(name, nodes);
  KnownNode node{name, failed, shard, record.wall_time_us()};
  if (record.takeover().reason() == proto::Takeover::REASON_DRAINED) {
    node.state = record.takeover().is_changing_shard() ? changing_shard : drained;
  } else if (assign_early_replacement(record, get_contact_time_us(record, departing, metadata),
                                      nodes)) {
    return;
  }
  nodes.push_back(std::move(node));
  if (std::ranges::count(nodes, drained, &KnownNode::state) > max_drained_node_count)
    nodes.erase(std::ranges::find(nodes, drained, &KnownNode::state));
}

}  // namespace

std::optional<DepartingNode> SessionTracker::track_record(const proto::Record& record,
                                                          const Authority& authority) {
  const ShardMetadata& metadata = authority.get_metadata();
  if (last_record_times_us_.empty()) last_record_times_us_ = estimate_record_times(metadata);
  if (record.is_leader_start()) erase_idle_sessions(metadata);
  if (const SessionId writer{record.session_record().session()};
      authority.find_open_session(writer) != nullptr) {
    last_record_times_us_[writer] = record.wall_time_us();
  }
  const SessionId id{record.takeover().session()};
  const auto entry = last_record_times_us_.extract(id);
  const proto::Session* session = authority.find_open_session(id);
  if (record.takeover().reason() == proto::Takeover::REASON_CLOSED || session == nullptr)
    return std::nullopt;
  return DepartingNode{session->node_name(), entry ? std::optional(entry.mapped()) : std::nullopt};
}

// A node without a partition writes nothing, so its last record does not date its failure.
void SessionTracker::erase_idle_sessions(const ShardMetadata& metadata) {
  const std::int64_t end_time_us = metadata.lineage.last_record().wall_time_us();
  std::erase_if(last_record_times_us_, [&](const auto& entry) {
    return end_time_us >
           std::max(entry.second, get_leader_start_us(metadata)) + max_takeover_delay_us;
  });
}

void update_failed_nodes(ShardId shard, const proto::Record& record,
                         const std::optional<DepartingNode>& departing_node, const CityState& state,
                         HistoryWriter& writer) {
  if (!record.has_takeover() && !record.has_open_session()) return;
  NodeList nodes = writer.read_nodes();
  if (departing_node) add_departure(shard, record, *departing_node, state, nodes);
  if (record.has_open_session()) {
    const proto::OpenSession& open = record.open_session();
    add_unknown_nodes(open, state, nodes);
    add_running_node({open.node_name(), running, shard, record.wall_time_us()},
                     open.is_first_session(), nodes);
  }
  // A rejection or a restore closes a session, which is no failure of its node.
  std::erase_if(nodes, [&](const KnownNode& node) {
    return is_running(node) && node.shard == shard && !has_open_session(state, node.name);
  });
  writer.replace_nodes(nodes);
}

void update_failed_nodes_after_gap(ShardId shard, std::int64_t time_us, const CityState& state,
                                   HistoryWriter& writer) {
  const CityState::Shard& present = state.get_shards()[to_number(shard)];
  NodeList nodes = writer.read_nodes();
  for (const KnownNode& node : NodeList(nodes)) {
    if (!is_running(node) || node.shard != shard || has_open_session(present, node.name)) continue;
    erase_node(node.name, nodes);
    nodes.push_back({node.name, left_in_gap, shard, time_us});
  }
  // The known names go first, so that a new one does not replace a node that has returned.
  const NodeList known_nodes = nodes;
  for (const bool is_known : {true, false}) {
    for (const auto& [id, session] : present.authority.get_metadata().sessions) {
      const std::string& name = session.node_name();
      if (session.is_closed() ||
          (std::ranges::count(known_nodes, name, &KnownNode::name) != 0) != is_known) {
        continue;
      }
      add_running_node({name, running, shard, /*time_us=*/0}, /*is_new_process=*/true, nodes);
    }
  }
  writer.replace_nodes(nodes);
}

}  // namespace nimbara::history
