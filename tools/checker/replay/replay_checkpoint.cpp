// Compares a checkpoint or a final read with the replayed state at its index.
#include <google/protobuf/util/message_differencer.h>

#include <algorithm>

#include "tools/checker/replay/replay.h"

namespace nimbara::bench {
namespace {

constexpr std::size_t max_difference_byte_count = 300;

void write_vector(Vector3 vector, proto::Vector3& message) {
  message.set_x(vector.x);
  message.set_y(vector.y);
  message.set_z(vector.z);
}

std::vector<std::string_view> sort_packed_groups(
    const google::protobuf::RepeatedPtrField<std::string>& groups) {
  std::vector<std::string_view> sorted_groups(groups.begin(), groups.end());
  std::ranges::sort(sorted_groups);
  return sorted_groups;
}

template <typename Element>
void sort_by_id(google::protobuf::RepeatedPtrField<Element>& elements) {
  std::sort(elements.pointer_begin(), elements.pointer_end(),
            [](const auto* left, const auto* right) { return left->id() < right->id(); });
}

// Returns the fields of `checkpoint` that the replay determines, apart from the objects.
proto::ShardState select_metadata(const proto::ShardState& checkpoint) {
  proto::ShardState state;
  state.set_index(checkpoint.index());
  state.set_last_session(checkpoint.last_session());
  state.set_last_counter(checkpoint.last_counter());
  *state.mutable_definition() = checkpoint.definition();
  *state.mutable_map() = checkpoint.map();
  for (const proto::Session& session : checkpoint.sessions()) {
    if (!session.is_closed()) *state.add_sessions() = session;
  }
  for (const auto& message : checkpoint.messages())
    *state.add_messages() = normalize_order(message);
  sort_by_id(*state.mutable_messages());
  for (const auto& group : checkpoint.sealed_groups()) {
    *state.add_sealed_groups() = normalize_order(group);
  }
  for (const auto& forwarded : checkpoint.forwarded_messages()) {
    *state.add_forwarded_messages() = normalize_order(forwarded);
  }
  *state.mutable_tombstones() = checkpoint.tombstones();
  *state.mutable_shard_sequences() = checkpoint.shard_sequences();
  state.set_is_fenced(checkpoint.is_fenced());
  *state.mutable_recovery_ids() = checkpoint.recovery_ids();
  *state.mutable_remote_keys() = checkpoint.remote_keys();
  *state.mutable_recovery_accounts() = checkpoint.recovery_accounts();
  *state.mutable_open_key_claims() = checkpoint.open_key_claims();
  *state.mutable_contested_key_claims() = checkpoint.contested_key_claims();
  return state;
}

}  // namespace

std::string describe_difference(const google::protobuf::Message& replayed,
                                const google::protobuf::Message& saved) {
  if (replayed.SerializeAsString() == saved.SerializeAsString()) return {};
  std::string description;
  {
    google::protobuf::util::MessageDifferencer differencer;
    differencer.set_message_field_comparison(decltype(differencer)::EQUIVALENT);
    differencer.ReportDifferencesToString(&description);
    if (differencer.Compare(replayed, saved)) return {};
  }
  std::ranges::replace(description, '\n', ' ');
  return description.substr(0, max_difference_byte_count);
}

proto::Message normalize_order(proto::Message message) {
  sort_by_id(*message.mutable_items());
  return message;
}

proto::SealedGroup normalize_order(proto::SealedGroup group) {
  sort_by_id(*group.mutable_objects());
  return group;
}

proto::ForwardedMessage normalize_order(proto::ForwardedMessage forwarded) {
  if (forwarded.has_message()) sort_by_id(*forwarded.mutable_message()->mutable_items());
  return forwarded;
}

proto::Object Replay::describe_object(ObjectNumber number) const {
  const ReplayedObject& object = objects_[number];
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

proto::ShardState Replay::describe_metadata() const {
  proto::ShardState state;
  state.set_index(index_);
  state.set_last_session(shard_->last_session);
  state.set_last_counter(shard_->last_counter);
  *state.mutable_definition() = shard_->definition;
  *state.mutable_map() = shard_->map;
  for (const auto& [id, session] : shard_->open_sessions) *state.add_sessions() = session;
  for (const auto& [id, message] : shard_->messages)
    *state.add_messages() = normalize_order(message);
  for (const std::uint64_t id : shard_->recovery_accounts) state.add_recovery_accounts(id);
  for (const auto& [key, sealed] : shard_->sealed_groups) {
    *state.add_sealed_groups() = normalize_order(sealed.group);
  }
  for (const auto& [key, forwarded] : shard_->forwarded_messages) {
    *state.add_forwarded_messages() = normalize_order(forwarded);
  }
  for (const auto& [id, tombstone] : shard_->tombstones) *state.add_tombstones() = tombstone;
  for (std::uint32_t other = 0; other < shards_.size(); ++other) {
    proto::ShardSequences sequences;
    sequences.set_last_forwarded(shard_->last_forwarded_sequences[other]);
    sequences.set_last_imported(shard_->last_imported_sequences[other]);
    const GroupSequences& groups = shard_->group_sequences[ShardId{other}];
    sequences.set_last_sealed_group(groups.last_sealed);
    sequences.set_last_imported_group(groups.last_imported);
    sequences.mutable_later_imported_groups()->Assign(groups.later_imported.begin(),
                                                      groups.later_imported.end());
    sequences.set_observed_index(shard_->observed_indexes[ShardId{other}]);
    for (const std::uint64_t id : shard_->recovery_ids[ShardId{other}])
      sequences.add_recovery_ids(id);
    if (ShardId{other} == shard_->id || sequences.ByteSizeLong() == 0) continue;
    sequences.set_shard(other);
    *state.add_shard_sequences() = sequences;
  }
  state.set_is_fenced(shard_->is_fenced);
  for (const std::uint64_t id : shard_->recovery_ids[shard_->id]) state.add_recovery_ids(id);
  for (const std::uint64_t claim : shard_->open_key_claims) state.add_open_key_claims(claim);
  for (const auto& claim : shard_->contested_key_claims) *state.add_contested_key_claims() = claim;
  for (const auto& [id, key] : shard_->remote_keys) {
    proto::ClaimKey& claim = *state.add_remote_keys();
    claim.set_key(key);
    claim.set_object(to_number(id));
  }
  return state;
}

void Replay::check_checkpoint(const proto::ShardState& checkpoint) {
  constexpr Promise promise = Promise::exact_replay;
  if (!shard_->is_created && checkpoint.objects().empty()) return;
  findings_.add_coverage(Coverage::checkpoint);
  if (std::exchange(shard_->checkpoint_index, index_) != index_) {
    timeline_.checkpoint_times.push_back(time_);
  }
  std::string difference = describe_difference(describe_metadata(), select_metadata(checkpoint));
  if (!difference.empty()) report({promise}, "replay and checkpoint differ: {}", difference);
  if (decoded_record_->has_wrong_latest_steps) {
    report({promise}, "replay and checkpoint differ in latest_steps");
  }

  if (!std::ranges::equal(sort_packed_groups(checkpoint.dormant_groups()),
                          shard_->id == ShardId{}
                              ? sort_packed_groups(expected_world_.dormant_groups())
                              : std::vector<std::string_view>{})) {
    report({promise}, "the checkpoint's packed groups differ from the initial offline characters");
  }

  std::vector<bool> is_listed(objects_.size());
  for (const proto::Object& saved : checkpoint.objects()) {
    const ObjectNumber number = find_present_object(saved.id());
    if (number == no_object || is_listed[number]) {
      report({promise}, "the checkpoint has extra object {}", saved.id());
      continue;
    }
    is_listed[number] = true;
    difference = describe_difference(describe_object(number), saved);
    if (!difference.empty()) {
      report({promise}, "replay and checkpoint differ in object {}: {}", saved.id(), difference);
    }
  }
  for (ObjectNumber number = 0; number < objects_.size(); ++number) {
    if (!is_listed[number] && is_in_shard(objects_[number])) {
      report({promise}, "the checkpoint lacks object {}", get_id(number));
    }
  }
}

void Replay::check_final_read(const proto::Status& status) {
  const proto::Status::Objects& read = status.objects();
  HashMap<ObjectId, std::pair<std::int32_t, std::int32_t>> positions;
  for (int row = 0; row < std::min({read.ids_size(), read.x_size(), read.y_size()}); ++row) {
    positions[ObjectId{read.ids(row)}] = {read.x(row), read.y(row)};
  }
  for (ObjectNumber number = 0; number < objects_.size(); ++number) {
    const ReplayedObject& object = objects_[number];
    if (!is_in_shard(object) || !object.details->is_visible()) continue;
    const auto entry = positions.find(get_id(number));
    if (entry == positions.end() ||
        entry->second != std::pair{object.position.x, object.position.y}) {
      report({Promise::exact_replay}, "the final read lacks object {} or its position",
             get_id(number));
    }
    positions.erase(get_id(number));
  }
  for (const auto& [id, position] : positions) {
    report({Promise::exact_replay}, "the final read has extra object {}", id);
  }
}

}  // namespace nimbara::bench
