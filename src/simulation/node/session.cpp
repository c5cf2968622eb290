#include "simulation/node/session.h"

namespace nimbara::simulation {
namespace {

// Three heartbeats. A pose report may be 250 ms ahead.
constexpr Duration max_leader_silence = 150ms;

}  // namespace

Session::Session(Environment& environment, LogLink& link, const WorldClock& clock,
                 GhostFeed& ghost_feed, LevelLoader& levels, const proto::Attached& attached)
    : context_{.environment = environment,
               .clock = clock,
               .saved_doors = ghost_feed.get_doors(),
               .ghost_feed = ghost_feed,
               .session = SessionId{attached.session()},
               .definition = attached.definition(),
               .outbox = Outbox(link, SessionId{attached.session()})},
      ghost_feed_(ghost_feed),
      levels_(levels) {
  ghost_feed_.set_max_door_width(context_.content.get_message().max_door_width_mm());
  ghost_feed.set_districts(attached.definition());
  ghost_feed.set_observations(context_.outbox.get_observations());
  start_level_load();
}

bool Session::is_loading() const {
  return context_.scripts.is_first_load_pending() ||
         (is_awaiting_levels_ && context_.scripts.is_unavailable());
}

void Session::write_resume_position(proto::Attach& attach) const {
  grants_.write_position(attach);
  attach.set_definition_version(context_.definition.version());
}

// The backlog is lost like the messages in transit, which the next leader or a gateway repeats.
void Session::suspend() {
  context_.outbox.suspend();
  inbox_.discard_backlog();
}

void Session::resume(const proto::Attached& attached) {
  context_.outbox.resume(Sequence{attached.last_sequence()});
  context_.queries.resend_requests();
  context_.targets.resend_requests();
  context_.restrictions = attached.restrictions();
  context_.profiler.repeat_profiles();
  context_.world_field_versions.repeat_request(context_.outbox);
  context_.event_barriers.repeat_request(context_.outbox);
  grants_.discard_partial_group();
  arriving_moves_.clear();
  if (attached.has_definition()) handle_definition(attached.definition());
  handle_map(attached.map());
}

void Session::handle_message(proto::FromReplica& message) {
  excuse_stalled_moves();
  // Steps don't wait for the backlog.
  context_.outbox.raise_saved_sequence(
      Sequence{std::max(message.saved().sequence(), message.heartbeat_reply().saved_sequence())});
  context_.world_fields.merge_fields(message.world_fields());
  context_.world_field_versions.handle_answer(message.world_field_version());
  context_.event_barriers.handle_answer(message.event_barrier());
  ObservationTracker& observations = *context_.outbox.get_observations();
  for (const proto::ObserveShard& fence : message.observations().fences())
    observations.add_fence(fence.shard(), fence.term());
  for (const proto::ObserveShard& position : message.observations().positions()) {
    // The leader has saved a stale one no later than the fence.
    if (!observations.add_observation(position)) observations.mark_saved(position);
  }
  if (message.observations().has_last_recovery()) {
    observations.set_last_recovery(context_.definition.shard(),
                                   message.observations().last_recovery());
  }
  inbox_.receive_message(message);
}

// The leader answers a heartbeat every 50 ms. The reports that a longer silence has held back
// arrive together, ahead of their characters. Heartbeats pause for a very long round trip.
void Session::excuse_stalled_moves() {
  const Instant now = context_.environment.get_time();
  if (now - std::exchange(last_message_time_, now) <=
      std::max(max_leader_silence, context_.clock.get_round_trip())) {
    return;
  }
  for (auto& [id, partition] : partitions_) partition.excuse_moves();
}

void Session::dispatch_message(proto::FromReplica& message) {
  switch (message.type_case()) {
    case proto::FromReplica::kSaved:
      context_.outbox.handle_saved(Sequence{message.saved().sequence()});
      break;
    case proto::FromReplica::kHeartbeatReply:
      context_.outbox.handle_saved(Sequence{message.heartbeat_reply().saved_sequence()});
      context_.are_gateways_overloaded = message.heartbeat_reply().are_gateways_overloaded();
      context_.has_stopped_shard = message.heartbeat_reply().has_stopped_shard();
      edit_progress_.handle_heartbeat_reply(message.heartbeat_reply());
      break;
    case proto::FromReplica::kGrant:
      handle_grant(message.grant());
      break;
    case proto::FromReplica::kRestrictions:
      context_.restrictions = message.restrictions();
      break;
    case proto::FromReplica::kQuarantine:
      context_.scripts.set_quarantine(message.quarantine());
      break;
    case proto::FromReplica::kDefinition:
      handle_definition(message.definition());
      break;
    case proto::FromReplica::kMap:
      handle_map(message.map());
      break;
    case proto::FromReplica::kTargetReply:
      handle_target_reply(message.target_reply());
      break;
    case proto::FromReplica::kLocateReply:  // A node gets it only for a target in a stopped shard.
      for (auto& [id, partition] : partitions_)
        partition.record_unreachable_target(ObjectId{message.locate_reply().object()});
      break;
    case proto::FromReplica::kKeyReply:
      context_.scripts.remember_key_owner(message.key_reply().key(),
                                          ObjectId{message.key_reply().object()});
      for (auto& [id, partition] : partitions_) partition.handle_key_reply(message.key_reply());
      break;
    case proto::FromReplica::kIndexReply:
      if (proto::IndexReply reply; reply.ParseFromString(message.index_reply())) {
        reply.has_shard_page()
            ? ghost_feed_.handle_loan_page(reply.shard_page())
            : context_.queries.handle_reply(std::move(reply), context_.environment.get_time());
      }
      break;
    case proto::FromReplica::kMessage:
      handle_saved_message(message.message());
      break;
    case proto::FromReplica::kHandoffOrder:
      if (Partition* owner = find_owner(ObjectId{message.handoff_order().object()})) {
        owner->handle_order(message.handoff_order());
      }
      break;
    default:
      break;
  }
}

Instant Session::poll() {
  finish_level_load();
  finish_script_load();
  // Actions must wait in the fair queue, and not in the order of their arrival.
  if (inbox_.has_backlog()) context_.fair_queue.spend_budget();
  inbox_.poll();
  run_turns();
  Instant deadline = Instant::max();
  for (auto& [id, partition] : partitions_) deadline = std::min(deadline, partition.poll());
  std::erase_if(partitions_, [](const auto& entry) { return entry.second.is_obsolete(); });
  deadline = std::min(deadline, context_.queries.poll(context_.environment.get_time()));
  deadline = std::min(deadline, context_.targets.poll());
  edit_progress_.poll();
  context_.outbox.flush_returned_inputs();
  run_script_slice();
  context_.world_field_versions.flush_request(context_.outbox);
  context_.event_barriers.flush_request(context_.outbox);
  const Instant now = context_.environment.get_time();
  const bool has_backlog = inbox_.has_backlog() || !context_.fair_queue.is_empty();
  context_.overload.finish_poll(now, has_backlog, context_.queries.has_player_backlog(now));
  return has_backlog ? now : deadline;
}

void Session::add_loads(proto::Heartbeat& heartbeat) const {
  for (const auto& [id, partition] : partitions_) *heartbeat.add_loads() = partition.get_load();
}

void Session::add_edit_progress(proto::Heartbeat& heartbeat) const {
  heartbeat.set_loaded_version(context_.scripts.get_definition_version());
  *heartbeat.mutable_edit_progress() = edit_progress_.get_progress();
}

void Session::request_doors() {
  const Instant now = context_.environment.get_time();
  for (auto& [id, partition] : partitions_) {
    for (const Pose& pose : partition.collect_player_poses()) ghost_feed_.request_doors(pose, now);
  }
  ghost_feed_.flush_subscriptions(now);
}

void Session::handle_definition(const proto::WorldDefinition& definition) {
  if (definition.version() <= context_.definition.version()) return;
  ghost_feed_.set_districts(definition);
  context_.definition = definition;
  start_level_load();
}

void Session::start_level_load() {
  levels_.request_levels(context_.definition);
  if (levels_.has_requested_collision()) install_terrain();
  is_awaiting_levels_ = true;
  finish_level_load();
}

// The floor, the buildings and the bounds change together with the triangles.
void Session::install_terrain() {
  context_.terrain = game::Terrain(context_.definition, levels_.get_levels());
  context_.terrain_version = context_.definition.version();
}

// The scripts load afterwards, so they and the version that the node reports imply the levels.
void Session::finish_level_load() {
  if (!is_awaiting_levels_ || !levels_.is_complete()) return;
  is_awaiting_levels_ = false;
  install_terrain();
  context_.scripts.start_load(context_.environment, context_.definition);
  finish_script_load();
}

void Session::finish_script_load() {
  std::optional<game::Content> content = context_.scripts.finish_load(context_.environment);
  if (!content) return;
  context_.content = std::move(*content);
  ghost_feed_.set_max_door_width(context_.content.get_message().max_door_width_mm());
  for (auto& [id, partition] : partitions_) partition.handle_scripts();
}

void Session::handle_map(const proto::PartitionMap& map) {
  if (map.version() < context_.map.version()) return;
  context_.map = map;
  for (const proto::PartitionMap::Partition& partition : map.partitions()) {
    if (SessionId{partition.session()} == get_id()) ensure_partition(PartitionId{partition.id()});
  }
  for (auto& [id, partition] : partitions_) partition.handle_map();
}

void Session::handle_grant(const proto::Grant& grant) {
  const Instant now = context_.environment.get_time();
  std::map<PartitionId, std::vector<Object>> objects_by_partition;
  HashMap<ObjectId, PartitionId> partition_ids;
  partition_ids.reserve(grant.objects().size());
  for (Object& object : grants_.receive_grant(grant)) {
    const PartitionId partition_id =
        object.is_root() ? object.partition : partition_ids[object.holder];
    partition_ids[object.id] = partition_id;
    if (object.data->has_input()) ghost_feed_.request_doors(object.pose, now);
    objects_by_partition[partition_id].push_back(std::move(object));
  }
  ghost_feed_.flush_subscriptions(now);
  for (auto& [id, objects] : objects_by_partition) {
    ensure_partition(id).adopt_objects(std::move(objects), grant, arriving_moves_);
  }
  if (grants_.is_incomplete()) return;
  for (auto& [id, move] : std::exchange(arriving_moves_, {})) handle_input(move);
}

void Session::handle_input(proto::Input& input) {
  for (auto& [id, partition] : partitions_) {
    if (partition.handle_input(input)) return;
  }
  if (input.has_move() && grants_.is_incomplete()) {
    proto::Input& latest = arriving_moves_[ObjectId{input.character()}];
    if (input.move().sequence() >= latest.move().sequence()) latest = std::move(input);
  } else {
    context_.outbox.return_input(std::move(input));
  }
}

// If the target has left, its next owner gets the message with the grant.
void Session::handle_saved_message(const proto::Message& message) {
  Partition* owner = find_owner(ObjectId{message.target()});
  if (owner == nullptr) return;
  const Instant start_time = context_.environment.get_time();
  owner->handle_message(message);
  context_.charge_originator(message, start_time);
}

void Session::handle_target_reply(const proto::TargetReply& reply) {
  if (!context_.targets.handle_reply(reply)) return;
  for (auto& [id, partition] : partitions_) {
    if (partition.handle_target_reply(reply)) return;
  }
}

Partition& Session::ensure_partition(PartitionId id) {
  return partitions_.try_emplace(id, context_, id).first->second;
}

Partition* Session::find_owner(ObjectId id) {
  for (auto& [partition_id, partition] : partitions_) {
    if (partition.has_object(id)) return &partition;
  }
  return nullptr;
}

void Session::run_turns() {
  context_.fair_queue.start_poll();
  while (const std::optional<ObjectId> character = context_.fair_queue.take_next_player()) {
    for (auto& [id, partition] : partitions_) {
      if (partition.run_turn(*character)) break;
    }
  }
}

// Partitions take turns, so a short script is not queued behind a long one.
void Session::run_script_slice() {
  auto entry = partitions_.upper_bound(last_script_partition_);
  for (std::size_t count = 0; count < partitions_.size(); ++count, ++entry) {
    if (entry == partitions_.end()) entry = partitions_.begin();
    if (!entry->second.has_script_work()) continue;
    last_script_partition_ = entry->first;
    entry->second.run_script_slice();
    return;
  }
}

}  // namespace nimbara::simulation
