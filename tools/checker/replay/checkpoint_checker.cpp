#include "tools/checker/replay/checkpoint_checker.h"

#include <algorithm>
#include <utility>

#include "tools/checker/replay/message_comparison.h"

namespace nimbara::bench {
namespace {

constexpr std::size_t objects_per_task = 2'048;

std::vector<std::string_view> sort_packed_groups(
    const google::protobuf::RepeatedPtrField<std::string>& groups) {
  std::vector<std::string_view> sorted_groups(groups.begin(), groups.end());
  std::ranges::sort(sorted_groups);
  return sorted_groups;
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
  *state.mutable_player_slots() = checkpoint.player_slots();
  *state.mutable_recovery_accounts() = checkpoint.recovery_accounts();
  *state.mutable_open_key_claims() = checkpoint.open_key_claims();
  *state.mutable_contested_key_claims() = checkpoint.contested_key_claims();
  return state;
}

}  // namespace

void CheckpointChecker::check_checkpoint(const proto::ShardState& checkpoint) {
  constexpr Promise promise = Promise::exact_replay;
  if (!state_.shard->is_created && checkpoint.objects().empty()) return;
  state_.findings.add_coverage(Coverage::checkpoint);
  if (std::exchange(state_.shard->checkpoint_index, state_.index) != state_.index) {
    state_.timeline.checkpoint_times.push_back(state_.time);
  }
  if (!state_.is_audited()) return;
  const std::string difference =
      describe_difference(describe_metadata(), select_metadata(checkpoint));
  if (!difference.empty()) state_.report({promise}, "replay and checkpoint differ: {}", difference);
  if (state_.decoded_record->has_wrong_latest_steps) {
    state_.report({promise}, "replay and checkpoint differ in latest_steps");
  }

  if (!std::ranges::equal(sort_packed_groups(checkpoint.dormant_groups()),
                          state_.shard->id == ShardId{}
                              ? sort_packed_groups(state_.expected_world.dormant_groups())
                              : std::vector<std::string_view>{})) {
    state_.report({promise},
                  "the checkpoint's packed groups differ from the initial offline characters");
  }

  std::vector<std::pair<ObjectNumber, const proto::Object*>> listed_objects;
  std::vector<bool> is_listed(state_.objects.size());
  for (const proto::Object& saved : checkpoint.objects()) {
    const ObjectNumber number = state_.find_present_object(saved.id());
    if (number == no_object || is_listed[number]) {
      state_.report({promise}, "the checkpoint has extra object {}", saved.id());
      continue;
    }
    is_listed[number] = true;
    listed_objects.emplace_back(number, &saved);
  }
  tasks_.run_tasks(listed_objects.size() / objects_per_task + 1, [&](std::size_t task_index) {
    const std::size_t end_index =
        std::min((task_index + 1) * objects_per_task, listed_objects.size());
    for (std::size_t index = task_index * objects_per_task; index < end_index; ++index) {
      compare_object(listed_objects[index].first, *listed_objects[index].second);
    }
  });
  for (ObjectNumber number = 0; number < state_.objects.size(); ++number) {
    if (!is_listed[number] && state_.is_in_shard(state_.objects[number])) {
      state_.report({promise}, "the checkpoint lacks object {}", state_.get_id(number));
    }
  }
}

void CheckpointChecker::compare_object(ObjectNumber number, const proto::Object& saved) const {
  const std::string difference = describe_difference(state_.describe_object(number), saved);
  if (difference.empty()) return;
  state_.report({Promise::exact_replay}, "replay and checkpoint differ in object {}: {}",
                saved.id(), difference);
}

void CheckpointChecker::check_final_read(const proto::Status& status) {
  const proto::Status::Objects& read = status.objects();
  HashMap<ObjectId, std::pair<std::int32_t, std::int32_t>> positions;
  for (int row = 0; row < std::min({read.ids_size(), read.x_size(), read.y_size()}); ++row) {
    positions[ObjectId{read.ids(row)}] = {read.x(row), read.y(row)};
  }
  for (ObjectNumber number = 0; number < state_.objects.size(); ++number) {
    const ReplayedObject& object = state_.objects[number];
    if (!state_.is_in_shard(object) || !object.details->is_visible()) continue;
    const auto entry = positions.find(state_.get_id(number));
    if (entry == positions.end() ||
        entry->second != std::pair{object.position.x, object.position.y}) {
      state_.report({Promise::exact_replay}, "the final read lacks object {} or its position",
                    state_.get_id(number));
    }
    positions.erase(state_.get_id(number));
  }
  for (const auto& [id, position] : positions) {
    state_.report({Promise::exact_replay}, "the final read has extra object {}", id);
  }
}

proto::ShardState CheckpointChecker::describe_metadata() const {
  proto::ShardState state;
  state.set_index(state_.index);
  state.set_last_session(state_.shard->last_session);
  state.set_last_counter(state_.shard->last_counter);
  *state.mutable_definition() = state_.shard->definition;
  *state.mutable_map() = state_.shard->map;
  for (const auto& [id, session] : state_.shard->open_sessions) *state.add_sessions() = session;
  for (const auto& [id, message] : state_.shard->messages)
    *state.add_messages() = normalize_order(message);
  for (const std::uint64_t id : state_.shard->recovery_accounts) state.add_recovery_accounts(id);
  for (const auto& [key, sealed] : state_.shard->sealed_groups) {
    *state.add_sealed_groups() = normalize_order(sealed.group);
  }
  for (const auto& [key, forwarded] : state_.shard->forwarded_messages) {
    *state.add_forwarded_messages() = normalize_order(forwarded);
  }
  for (const auto& [id, tombstone] : state_.shard->tombstones) *state.add_tombstones() = tombstone;
  for (std::uint32_t other = 0; other < state_.shards.size(); ++other) {
    proto::ShardSequences sequences;
    sequences.set_last_forwarded(state_.shard->last_forwarded_sequences[other]);
    sequences.set_last_imported(state_.shard->last_imported_sequences[other]);
    const GroupSequences& groups = state_.shard->group_sequences[ShardId{other}];
    sequences.set_last_sealed_group(groups.last_sealed);
    sequences.set_last_imported_group(groups.last_imported);
    sequences.mutable_later_imported_groups()->Assign(groups.later_imported.begin(),
                                                      groups.later_imported.end());
    sequences.set_observed_index(state_.shard->observed_indexes[ShardId{other}]);
    sequences.set_observed_term(state_.shard->observed_terms[ShardId{other}]);
    sequences.set_fence_term(state_.shard->fence_terms[ShardId{other}]);
    for (const std::uint64_t id : state_.shard->recovery_ids[ShardId{other}])
      sequences.add_recovery_ids(id);
    if (ShardId{other} == state_.shard->id || sequences.ByteSizeLong() == 0) continue;
    sequences.set_shard(other);
    *state.add_shard_sequences() = sequences;
  }
  state.set_is_fenced(state_.shard->is_fenced);
  for (const std::uint64_t id : state_.shard->recovery_ids[state_.shard->id])
    state.add_recovery_ids(id);
  for (const std::uint64_t claim : state_.shard->open_key_claims) state.add_open_key_claims(claim);
  for (const auto& claim : state_.shard->contested_key_claims)
    *state.add_contested_key_claims() = claim;
  for (const auto& [character, slot] : state_.shard->player_slots) {
    proto::PlayerSlot& saved = *state.add_player_slots();
    saved.set_character(character);
    saved.set_ticket(slot.ticket);
  }
  for (const auto& [id, key] : state_.shard->remote_keys) {
    proto::ClaimKey& claim = *state.add_remote_keys();
    claim.set_key(key);
    claim.set_object(to_number(id));
  }
  return state;
}

}  // namespace nimbara::bench
