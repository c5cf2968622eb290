#include "tools/checker/replay/replay_state.h"

#include <algorithm>

#include "tools/history/history.h"

namespace nimbara::bench {
namespace {

constexpr double step_rounding_quanta = 2;

void write_vector(Vector3 vector, proto::Vector3& message) {
  message.set_x(vector.x);
  message.set_y(vector.y);
  message.set_z(vector.z);
}

}  // namespace

void decode_state_sections(SavedDetails& details) {
  details.public_state.ParseFromString(details.data.public_state());
  details.public_state_hash = hash_public_state(details.data.public_state());
  details.route_speed_mm_per_s = details.parse_server_state().route().speed_mm_per_s();
}

void read_movement(const proto::Object& message, ReplayedObject& object) {
  object.position = read_vector(message.pose().position());
  object.velocity = read_vector(message.pose().velocity());
  object.heading = message.pose().heading();
  object.last_move_sequence = message.last_move_sequence();
  object.motion_state = from_proto(message.motion_state());
  object.posture =
      message.has_posture() ? std::make_shared<proto::Posture>(message.posture()) : nullptr;
}

void return_message(proto::Message& message) {
  const std::uint64_t sender = message.sender();
  message.set_sender(message.target());
  message.set_target(message.is_returned() ? 0 : sender);
  message.set_is_returned(true);
  if (message.has_loan()) message.mutable_loan()->set_next_shard(message.loan().lender_shard());
}

const MapPartition* find_in_map(const proto::PartitionMap& map, std::uint32_t id) {
  const auto partition = std::ranges::find(map.partitions(), id, &MapPartition::id);
  return partition == map.partitions().end() ? nullptr : &*partition;
}

ReplayState::ReplayState(const proto::CreateWorld& expected_world,
                         std::span<const proto::Status> final_reads,
                         std::optional<ShardId> audited_shard, bool uses_scripted_trades,
                         bool has_common_clock, Findings& findings)
    : expected_world(expected_world),
      audited_shard(audited_shard),
      has_common_clock(has_common_clock),
      findings(findings),
      shards(std::max(expected_world.definition().districts_size(), 1)) {
  timeline.definition = expected_world.definition();
  if (uses_scripted_trades) timeline.scripted_trades.emplace();
  timeline.details.emplace_back();
  timeline.batches.emplace_back();
  timeline.rounds.emplace_back();
  timeline.shard_maps.resize(shards.size());
  for (std::uint32_t number = 0; number < shards.size(); ++number) {
    ReplayedShard& shard = shards[number];
    shard.id = ShardId{number};
    shard.last_forwarded_sequences.resize(shards.size());
    shard.last_imported_sequences.resize(shards.size());
    if (is_audited(shard.id) && number < final_reads.size() && final_reads[number].has_objects()) {
      shard.final_read = &final_reads[number];
    }
  }
}

std::string ReplayState::describe_position() const {
  return shards.size() == 1 ? fmt::format("index {}", index)
                            : fmt::format("shard {} index {}", shard->id, index);
}

ObjectNumber ReplayState::declare_object(ObjectId id) {
  if (const ObjectNumber number = timeline.find_object(id); number != no_object) return number;
  SavedDetails* absent_details = &timeline.details.front();
  timeline.objects.push_back({id, {{.details = absent_details}}});
  objects.push_back({.details = absent_details});
  return timeline.object_numbers[id] = objects.size() - 1;
}

ObjectNumber ReplayState::find_present_object(std::uint64_t id) const {
  const ObjectNumber number = timeline.find_object(ObjectId{id});
  return number != no_object && is_in_shard(objects[number]) ? number : no_object;
}

std::vector<ObjectNumber> ReplayState::collect_group(ObjectNumber member) const {
  std::vector<ObjectNumber> members{member};
  for (std::size_t index = 0; index < members.size(); ++index) {
    for (const std::uint64_t link : objects[members[index]].details->data.links()) {
      const ObjectNumber linked = find_present_object(link);
      if (linked != no_object && std::ranges::find(members, linked) == members.end()) {
        members.push_back(linked);
      }
    }
  }
  std::ranges::sort(members, {}, [&](ObjectNumber number) {
    return std::pair{-std::int64_t{objects[number].details->data.anchor_rank()}, get_id(number)};
  });
  return members;
}

bool ReplayState::is_other_shard(std::uint32_t number) const {
  return number < shards.size() && ShardId{number} != shard->id;
}

SnapshotLookup ReplayState::make_snapshot_lookup() const {
  return [this](ObjectId id) -> ObjectSnapshot {
    const ObjectNumber number = timeline.find_object(id);
    if (number == no_object) return {&timeline.details.front()};
    return {objects[number].details, objects[number].position};
  };
}

proto::Object ReplayState::describe_object(ObjectNumber number) const {
  const ReplayedObject& object = objects[number];
  const SavedDetails& details = *object.details;
  proto::Object message;
  message.set_id(to_number(get_id(number)));
  message.set_session(to_shard_number(object.session));
  message.set_partition(to_shard_number(object.partition));
  message.set_epoch(to_number(object.epoch));
  message.set_grant_index(object.grant_index);
  message.set_tick(to_number(object.tick));
  if (details.has_pose) {
    proto::Pose& pose = *message.mutable_pose();
    pose.set_instance(to_number(details.instance));
    write_vector(object.position, *pose.mutable_position());
    write_vector(object.velocity, *pose.mutable_velocity());
    pose.set_heading(object.heading);
  }
  message.set_layers(details.layers);
  message.set_last_move_sequence(object.last_move_sequence);
  if (object.motion_state != MotionState{}) {
    *message.mutable_motion_state() = to_proto(object.motion_state);
  }
  if (object.posture) *message.mutable_posture() = *object.posture;
  message.set_holder(to_number(details.holder));
  *message.mutable_data() = details.data;
  return message;
}

std::int64_t ReplayState::get_slot_time_us(std::uint64_t slot) const {
  return static_cast<std::int64_t>(slot * 1'000'000 / timeline.definition.tick_hz());
}

float ReplayState::get_max_step_squared(double speed_mps) const {
  const double length =
      speed_mps * quanta_per_meter / timeline.definition.tick_hz() + step_rounding_quanta;
  return static_cast<float>(length * length);
}

void ReplayState::append_to_outbox(ShardId destination, proto::ForwardedMessage forwarded) {
  const std::uint64_t sequence = ++shard->last_forwarded_sequences[to_number(destination)];
  forwarded.set_destination_shard(to_number(destination));
  forwarded.set_sequence(sequence);
  shard->forwarded_messages[{destination, sequence}] = std::move(forwarded);
}

// Shard 0 keeps the key of an object that is elsewhere.
void ReplayState::record_remote_key(ObjectId id, const std::string& key) {
  if (shard->id == ShardId{} && !key.empty()) shard->remote_keys[id] = key;
}

void ReplayState::close_session(SessionId id) {
  if (shard->open_sessions.erase(id) > 0) timeline.sessions[id].period.end = time;
}

}  // namespace nimbara::bench
