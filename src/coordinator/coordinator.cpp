#include "coordinator/coordinator.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "coordinator/balancing.h"
#include "coordinator/border_planner.h"
#include "coordinator/overload.h"
#include "protocol/codec/conversions.h"
#include "protocol/codec/districts.h"
#include "protocol/codec/heartbeat.h"
#include "protocol/codec/partition_map.h"

namespace nimbara::coordinator {
namespace {

constexpr std::size_t sampled_object_count_per_poll = 8'192;
constexpr Duration rejection_retry_delay = 100ms;
constexpr Duration distant_round_trip_excess = 10ms;
// Bounds the wait for a series of joins to end.
constexpr int max_join_delay_count = 5;

// Objects cross the borders all the time, so a few handoffs are always pending.
bool has_few_pending_handoffs(const AreaLoad& area_load) {
  return area_load.pending_handoff_count <= 16 + area_load.samples.size() / 50;
}

proto::Takeover make_takeover(SessionId session, proto::Takeover::Reason reason) {
  proto::Takeover takeover;
  takeover.set_session(to_number(session));
  takeover.set_reason(reason);
  return takeover;
}

proto::Record make_record(proto::PartitionMap map, std::optional<proto::Takeover> takeover) {
  proto::Record record;
  if (takeover) {
    *takeover->mutable_map() = std::move(map);
    *record.mutable_takeover() = std::move(*takeover);
  } else {
    *record.mutable_change_map() = std::move(map);
  }
  return record;
}

}  // namespace

Coordinator::Coordinator(const Authority& authority, const CoordinatorOptions& options, Instant now)
    : authority_(authority),
      options_(options),
      detector_(options, now),
      slow_nodes_(now),
      planner_(options) {
  detector_.update_sessions(authority_.get_metadata());
  handle_map_change(now);
}

void Coordinator::handle_heartbeat(SessionId session, const proto::Heartbeat& heartbeat) {
  detector_.handle_heartbeat(session, heartbeat);
}

void Coordinator::record_shard_access(SessionId session, bool lacks_shard, Instant now) {
  if (find_health(session) == nullptr) return;
  const bool was_isolated = get_isolated_sessions().contains(session);
  isolated_nodes_.record_report(session, lacks_shard, now);
  if (!was_isolated && get_isolated_sessions().contains(session)) {
    spdlog::warn("the node of session {} can't reach a neighbouring shard that this leader reaches",
                 to_number(session));
  }
}

void Coordinator::handle_disconnect(SessionId session) {
  detector_.handle_disconnect(session);
  next_poll_time_ = {};
}

void Coordinator::handle_applied(const proto::Record& record, const ApplyResult& result,
                                 Instant now) {
  if (record.has_session_record()) {
    detector_.handle_record_applied(SessionId{record.session_record().session()});
  }
  if (result.opened_session != SessionId{}) {
    if (!last_join_time_ || now - *last_join_time_ >= options_.join_delay) first_join_time_ = now;
    last_join_time_ = now;
  }
  if (result.opened_session != SessionId{} || result.closed_session != SessionId{} ||
      result.has_closed_sessions || record.has_takeover()) {
    detector_.update_sessions(authority_.get_metadata());
    next_poll_time_ = {};
  }
  if (record.has_takeover()) {
    isolated_nodes_.record_report(SessionId{record.takeover().session()}, /*lacks_shard=*/false,
                                  now);
  }
  if (record.has_takeover() || record.has_change_map()) {
    is_record_pending_ = false;
    if (result.verdict != proto::VERDICT_ACCEPTED) retry_time_ = now + rejection_retry_delay;
  }
  if (result.has_map_changed || record.has_create_world()) handle_map_change(now);
}

std::optional<proto::Record> Coordinator::poll(Instant now) {
  detector_.advance_time(now);
  if (now < next_poll_time_) return std::nullopt;
  next_poll_time_ = now + detector_.check_timeouts(authority_.get_metadata());
  detector_.check_starvation(authority_.get_metadata(), [this](SessionId session) {
    return std::ranges::count(authority_.get_metadata().map.partitions(), to_number(session),
                              [](const auto& partition) { return partition.session(); }) != 0 ||
           has_unmapped_roots(authority_, session);
  });
  slow_nodes_.compare_nodes(now, detector_.get_sessions());
  if (is_record_pending_ || now < retry_time_ || !authority_.get_metadata().definition) {
    return std::nullopt;
  }
  std::optional<proto::Record> record = decide_record(now);
  is_record_pending_ = record.has_value();
  return record;
}

const SessionHealth* Coordinator::find_health(SessionId session) const {
  const auto entry = detector_.get_sessions().find(session);
  return entry == detector_.get_sessions().end() ? nullptr : &entry->second;
}

const proto::PartitionLoad* Coordinator::find_load(
    const proto::PartitionMap::Partition& partition) const {
  const SessionHealth* health = find_health(SessionId{partition.session()});
  if (health == nullptr || !health->heartbeat) return nullptr;
  for (const proto::PartitionLoad& load : health->heartbeat->loads()) {
    if (load.partition() == partition.id()) return &load;
  }
  return nullptr;
}

void Coordinator::describe_slow_machines(proto::Status& status) const {
  for (const auto& [id, node] : slow_nodes_.get_nodes()) {
    const SessionHealth* health = find_health(id);
    const proto::Session* session = authority_.find_open_session(id);
    if (!node.detector.is_slow() || session == nullptr || health == nullptr || !health->heartbeat)
      continue;
    proto::SlowMachine& machine = *status.add_slow_machines();
    machine.set_role(proto::SlowMachine::ROLE_NODE);
    machine.set_name(session->node_name());
    machine.set_delay_us(saturate_microseconds(node.delay));
    machine.set_peer_delay_us(saturate_microseconds(slow_nodes_.get_peer_delay()));
    machine.set_lateness_us(health->heartbeat->lateness_us());
    if (node.has_lost_players) machine.set_action("players moved");
  }
}

std::optional<proto::Record> Coordinator::decide_record(Instant now) {
  const Roster roster = make_roster();
  const auto& partitions = authority_.get_metadata().map.partitions();
  std::optional<proto::Takeover> takeover = find_ended_session(roster);
  const bool has_departing_owner = std::ranges::any_of(partitions, [&](const auto& partition) {
    return roster.departing.contains(SessionId{partition.session()});
  });
  if (takeover || has_departing_owner || partitions.empty()) {
    return vacate_areas(roster, std::move(takeover), now);
  }
  return plan_changes(roster, now);
}

Coordinator::Roster Coordinator::make_roster() const {
  // Draining nodes keep the city running until another node can take over.
  const bool has_successor = std::ranges::any_of(detector_.get_sessions(), [](const auto& entry) {
    const SessionHealth& health = entry.second;
    return health.is_ready() && !health.failure && !health.is_draining();
  });
  Roster roster;
  for (const auto& [id, session] : authority_.get_metadata().sessions) {
    const SessionHealth* health = find_health(id);
    if (health == nullptr || health->failure || (health->is_draining() && has_successor)) {
      roster.departing.insert(id);
    } else if (health->is_ready()) {
      roster.receivers.push_back(id);
    } else {
      roster.has_unconfirmed = true;
    }
  }
  if (!get_isolated_sessions().empty()) exclude_isolated_nodes(roster);
  return roster;
}

// A stalled border is worse than a clock at half its rate. So an isolated node keeps its inner
// areas only if fewer than half of the nodes would remain, and its areas would overload them.
void Coordinator::exclude_isolated_nodes(Roster& roster) const {
  const std::set<SessionId>& isolated = get_isolated_sessions();
  // Nodes with equal links report a common fault, and its end, at slightly different times.
  const auto connected_count = std::ranges::count_if(roster.receivers, [&](SessionId session) {
    return !isolated_nodes_.has_recent_report(session);
  });
  double utilization = 0;
  HashSet<SessionId> owners;
  for (const auto& partition : authority_.get_metadata().map.partitions()) {
    owners.insert(SessionId{partition.session()});
    Leaf leaf;
    if (const proto::PartitionLoad* load = find_load(partition)) set_step_cost(*load, leaf);
    utilization += leaf.utilization;
  }
  const auto has_capacity = [&, ready_count = std::ssize(roster.receivers)](std::ptrdiff_t count) {
    return utilization < overload_utilization * static_cast<double>(count) ||
           (count > 0 && 2 * count >= ready_count);
  };
  const auto remaining_count = std::ranges::count_if(
      roster.receivers, [&](SessionId session) { return !isolated.contains(session); });
  if (!has_capacity(remaining_count)) {
    if (connected_count == 0) return;
    for (const SessionId session : roster.receivers) {
      if (isolated.contains(session)) roster.isolated.insert(session);
    }
    return;
  }
  for (const SessionId session : isolated) {
    // A recent report of another node postpones a departure, but does not reverse one.
    if (owners.contains(session) && !has_capacity(connected_count)) continue;
    std::erase(roster.receivers, session);
    roster.departing.insert(session);
  }
}

// Returns a takeover, without its map, of a session that can't continue.
std::optional<proto::Takeover> Coordinator::find_ended_session(const Roster& roster) const {
  for (const auto& [id, health] : detector_.get_sessions()) {
    if (!health.failure) continue;
    proto::Takeover takeover = make_takeover(id, *health.failure);
    takeover.set_silence_ms(detector_.get_silence_ms(health));
    return takeover;
  }
  const ShardMetadata& metadata = authority_.get_metadata();
  if (roster.receivers.empty() && metadata.map.partitions().empty()) return std::nullopt;
  for (const auto& [id, session] : metadata.sessions) {
    if (session.is_closed()) return make_takeover(id, proto::Takeover::REASON_CLOSED);
  }
  return std::nullopt;
}

// Returns a record whose map has no departing session and is empty only if no node can take over.
std::optional<proto::Record> Coordinator::vacate_areas(const Roster& roster,
                                                       std::optional<proto::Takeover> takeover,
                                                       Instant now) {
  const proto::PartitionMap& map = authority_.get_metadata().map;
  if (roster.receivers.empty()) {
    if (roster.has_unconfirmed || !takeover) return std::nullopt;
    return make_record(Layout{whole_area}.make_map(map), std::move(takeover));
  }
  if (map.partitions().empty() && is_join_in_progress(now)) return std::nullopt;

  Layout layout = make_layout(roster, now, /*avoids_slow_links=*/true);
  planner_.reassign_leaves(layout, roster.departing);
  if (map.partitions().empty()) planner_.place_new_nodes(layout);
  return make_record(layout.make_map(map), std::move(takeover));
}

std::optional<proto::Record> Coordinator::plan_changes(const Roster& roster, Instant now) {
  const proto::PartitionMap& map = authority_.get_metadata().map;
  if (is_sample_consumed_) {
    if (now < next_sample_time_) return std::nullopt;
    restart_sampling();
  }
  if (load_sampler_.is_at_start()) next_sample_time_ = now + options_.planning_interval;
  // A sample could miss the few objects whose scripts overload a partition.
  const bool has_costly_scripts =
      load_sampler_.is_at_start() &&
      std::ranges::any_of(map.partitions(), [&](const auto& partition) {
        Leaf leaf;
        if (const proto::PartitionLoad* load = find_load(partition)) set_step_cost(*load, leaf);
        return leaf.has_script_cost && leaf.utilization >= overload_utilization;
      });
  load_sampler_.advance(authority_, sampled_object_count_per_poll, /*is_exact=*/has_costly_scripts);
  if (!load_sampler_.is_complete()) return std::nullopt;
  is_sample_consumed_ = true;

  Layout layout = make_layout(roster, now);
  for (const auto& [id, health] : detector_.get_sessions()) {
    if (health.is_draining() && roster.departing.contains(id) &&
        !has_unmapped_roots(authority_, id)) {
      proto::Takeover takeover = make_takeover(id, proto::Takeover::REASON_DRAINED);
      takeover.set_is_changing_shard(health.heartbeat->is_changing_shard());
      return make_record(layout.make_map(map), std::move(takeover));
    }
  }
  const bool has_unknown_owner = std::ranges::any_of(layout.get_leaves(), [&](const Leaf& leaf) {
    return !layout.get_nodes().contains(leaf.session);
  });
  if (has_unknown_owner || is_join_in_progress(now)) return std::nullopt;
  if (!roster.isolated.empty()) return plan_border_changes(roster, layout);
  for (const SessionId session : evacuate_slow_nodes(layout))
    slow_nodes_.record_evacuation(session);
  planner_.place_new_nodes(layout);
  planner_.improve_layout(layout, now);
  if (!layout.has_changed()) return std::nullopt;
  return make_record(layout.make_map(map), std::nullopt);
}

// Any other change could return a border to an isolated node.
std::optional<proto::Record> Coordinator::plan_border_changes(const Roster& roster,
                                                              Layout& layout) const {
  const ShardMetadata& metadata = authority_.get_metadata();
  const Rectangle district = get_own_area(*metadata.definition);
  const auto count_empty_nodes = [&] {
    return std::ranges::count(std::views::values(layout.get_nodes()), 0U, &Node::leaf_count);
  };
  vacate_borders(layout, district, roster.isolated);
  if (!layout.has_changed()) {
    const auto empty_node_count = count_empty_nodes();
    planner_.place_new_nodes(layout);
    vacate_borders(layout, district, roster.isolated);
    if (count_empty_nodes() >= empty_node_count) return std::nullopt;
  }
  return make_record(layout.make_map(metadata.map), std::nullopt);
}

bool Coordinator::is_join_in_progress(Instant now) const {
  return last_join_time_ && now - *last_join_time_ < options_.join_delay &&
         now - first_join_time_ < max_join_delay_count * options_.join_delay;
}

// Completes the load sample if necessary. An empty map gives one new leaf, on the first receiver.
Layout Coordinator::make_layout(const Roster& roster, Instant now, bool avoids_slow_links) {
  const ShardMetadata& metadata = authority_.get_metadata();
  if (!load_sampler_.is_complete()) load_sampler_.advance(authority_, SIZE_MAX);

  Layout layout{intersect_rectangles(from_proto(metadata.definition->bounds()),
                                     get_own_area(*metadata.definition))};
  add_receivers(roster, avoids_slow_links, layout);
  for (int index = 0; index < std::ssize(load_sampler_.get_areas()); ++index) {
    AreaLoad& area_load = load_sampler_.get_areas()[index];
    Leaf leaf{.region = area_load.region,
              .samples = area_load.samples,
              .weight = area_load.weight,
              .player_count = area_load.player_count};
    if (metadata.map.partitions().empty()) {
      leaf.session = roster.receivers.front();
    } else {
      const auto& partition = metadata.map.partitions(index);
      leaf.id = PartitionId{partition.id()};
      leaf.session = SessionId{partition.session()};
      leaf.is_settled = has_few_pending_handoffs(area_load) &&
                        now - partition_ages_[leaf.id].change_time >= options_.settling_delay;
      if (const proto::PartitionLoad* load = find_load(partition)) set_step_cost(*load, leaf);
    }
    layout.add_leaf(leaf);
  }
  return layout;
}

void Coordinator::add_receivers(const Roster& roster, bool avoids_slow_links, Layout& layout) {
  Duration min_round_trip = Duration::max();
  for (const SessionId session : roster.receivers) {
    const Duration round_trip = find_health(session)->get_round_trip();
    if (round_trip > Duration{}) min_round_trip = std::min(min_round_trip, round_trip);
  }
  // Only players notice a slow node.
  const bool has_players = std::ranges::any_of(
      load_sampler_.get_areas(), [](const AreaLoad& area) { return area.player_count > 0; });
  for (const SessionId session : roster.receivers) {
    const Duration excess = find_health(session)->get_round_trip() - min_round_trip;
    NodeSpeed speed = has_players ? slow_nodes_.get_speed(session) : NodeSpeed::normal;
    if (avoids_slow_links && detector_.has_slow_link(session, authority_.get_metadata()))
      speed = NodeSpeed::slow;
    layout.add_node(session, excess > distant_round_trip_excess, speed);
  }
}

void Coordinator::set_step_cost(const proto::PartitionLoad& load, Leaf& leaf) const {
  leaf.utilization = to_seconds(std::chrono::microseconds{load.step_cost_us()}) /
                     to_seconds(get_step_duration(authority_.get_metadata()));
  const ObjectStore& store = authority_.get_store();
  const Object* costliest = store.find(ObjectId{load.costliest_object()});
  leaf.has_script_cost = costliest != nullptr;
  if (costliest != nullptr && costliest->has_pose &&
      load.costliest_group_cost_us() > load.step_cost_us() / 2) {
    leaf.dominant_group_pose = store.get_anchor(*costliest).pose;
  }
}

void Coordinator::restart_sampling() {
  const ShardMetadata& metadata = authority_.get_metadata();
  load_sampler_.restart(metadata.map,
                        metadata.definition ? get_own_area(*metadata.definition) : whole_area);
  is_sample_consumed_ = false;
}

void Coordinator::handle_map_change(Instant now) {
  const proto::PartitionMap& map = authority_.get_metadata().map;
  HashMap<PartitionId, PartitionAge> ages;
  for (const auto& partition : map.partitions()) {
    const PartitionId id{partition.id()};
    const Region region = get_region(partition);
    const auto previous = partition_ages_.find(id);
    const bool is_unchanged =
        previous != partition_ages_.end() && previous->second.region == region;
    ages[id] = is_unchanged ? previous->second : PartitionAge{region, now};
  }
  partition_ages_ = std::move(ages);
  restart_sampling();
}

}  // namespace nimbara::coordinator
