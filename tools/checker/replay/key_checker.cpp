#include "tools/checker/replay/key_checker.h"

#include <algorithm>

namespace nimbara::bench {

using enum Promise;

void KeyChecker::claim_key(const proto::ClaimKey& claim) {
  const proto::WorldDefinition& definition = state_.shard->definition;
  if (claim.object() != 0) {
    const ObjectNumber number = state_.find_present_object(claim.object());
    if (number == no_object && state_.shards.size() > 1 && state_.shard->id == ShardId{}) {
      return state_.record_remote_key(ObjectId{claim.object()}, claim.key());
    }
    if (number == no_object)
      return state_.report({exact_replay}, "ClaimKey names an unknown object");
    // A key is not public and raises no tick, so it needs no version.
    SavedDetails*& details = state_.objects[number].details;
    details = &state_.timeline.details.emplace_back(*details);
    details->data.set_unique_key(claim.key());
    return;
  }
  proto::Object character;
  character.set_id(
      to_number(make_object_id(ShardId{definition.shard()}, {}, ++state_.shard->last_counter)));
  *character.mutable_data() = definition.new_character();
  character.mutable_data()->set_unique_key(claim.key());
  *character.mutable_data()->mutable_public_state() += claim.public_state();
  *character.mutable_data()->mutable_controller_state() += claim.controller_state();
  if (claim.has_pose() && claim.key().starts_with("account:console:")) {
    *character.mutable_pose() = claim.pose();
  } else if (!definition.spawn_points().empty()) {
    *character.mutable_pose() = definition.spawn_points(
        static_cast<int>(state_.shard->last_counter % definition.spawn_points_size()));
  }
  versions_.begin_log_batch();
  const ObjectNumber number = editor_.load_object(character);
  state_.objects[number].epoch = Epoch{1};
  versions_.finish_touched_objects();
}

void KeyChecker::begin_key_claim(const proto::Operation::BeginKeyClaim& begin) {
  editor_.claim_id(begin.claim().id());
  *editor_.edit_object(begin.object()).data.add_key_claims() = begin.claim();
  send_claim_notice(begin.claim().id(), begin.object(), begin.claim().key());
}

void KeyChecker::finish_key_claim(const proto::Operation::FinishKeyClaim& finish) {
  proto::ObjectData& data = editor_.edit_object(finish.object()).data;
  const std::string& key = finish.granted_key();
  if (data.key_claims().empty() || (!key.empty() && key != data.key_claims(0).key())) {
    throw InvalidOperation{
        Promise::exact_replay,
        fmt::format("object {} finishes a key claim that it has not begun", finish.object())};
  }
  send_claim_notice(data.key_claims(0).id(), finish.object(), {});
  data.mutable_key_claims()->erase(data.key_claims().begin());
  if (!key.empty()) data.set_unique_key(key);
}

void KeyChecker::release_key(std::uint64_t id) {
  editor_.edit_object(id).data.clear_unique_key();
  send_claim_notice(/*claim=*/0, id, {}, /*releases_key=*/true);
}

void KeyChecker::cancel_key_claims(std::uint64_t deleted_id) {
  const proto::ObjectData& data = editor_.edit_object(deleted_id).data;
  for (const proto::KeyClaim& claim : data.key_claims()) {
    send_claim_notice(claim.id(), deleted_id, {}, /*releases_key=*/data.unique_key().empty());
  }
}

void KeyChecker::send_claim_notice(std::uint64_t claim, std::uint64_t claimant,
                                   const std::string& key, bool releases_key) {
  proto::ForwardedMessage forwarded;
  forwarded.mutable_key_claim()->set_claim(claim);
  forwarded.mutable_key_claim()->set_object(claimant);
  forwarded.mutable_key_claim()->set_key(key);
  forwarded.mutable_key_claim()->set_releases_key(releases_key);
  if (state_.shard->id == ShardId{}) return receive_claim_notice(forwarded.key_claim());
  state_.append_to_outbox(ShardId{}, std::move(forwarded));
}

void KeyChecker::receive_claim_notice(const proto::KeyClaimNotice& notice) {
  if (notice.releases_key()) state_.shard->remote_keys.erase(ObjectId{notice.object()});
  if (notice.claim() == 0) return;
  const auto [entry, is_first] = state_.shard->open_key_claims.insert(notice.claim());
  auto& contested = state_.shard->contested_key_claims;
  if (!is_first) {
    state_.shard->open_key_claims.erase(entry);
    std::erase_if(contested, [&](const auto& other) { return other.claim() == notice.claim(); });
  }
  if (!is_first || notice.key().empty()) return;
  const auto [owner, has_claimant_key] = find_key_conflicts(notice);
  if (has_claimant_key) return;
  const bool has_predecessor = std::ranges::any_of(contested, [&](const auto& other) {
    return other.key() == notice.key() || other.object() == notice.object();
  });
  if (owner == ObjectId{} && !has_predecessor) {
    state_.record_remote_key(ObjectId{notice.object()}, notice.key());
  } else if (state_.shard->rules_version >= 4) {
    contested.push_back(notice);
  }
}

void KeyChecker::decide_key_claims(const proto::DecideKeyClaims& record) {
  auto& contested = state_.shard->contested_key_claims;
  for (const proto::DecideKeyClaims::Decision& decision : record.decisions()) {
    const auto claim =
        std::ranges::find(contested, decision.claim(), &proto::KeyClaimNotice::claim);
    if (claim == contested.end() ||
        std::ranges::find(contested, claim->object(), &proto::KeyClaimNotice::object) != claim) {
      continue;
    }
    const auto [owner, has_claimant_key] = find_key_conflicts(*claim);
    if (owner != ObjectId{} && owner != ObjectId{decision.owner()} && !has_claimant_key) continue;
    const bool frees_key = owner == ObjectId{decision.owner()} && decision.is_owner_absent();
    if (frees_key) {
      const ObjectNumber number = state_.timeline.find_object(owner);
      if (number != no_object && state_.objects[number].details->is_present &&
          !loans_.is_deleted_in_loan(owner)) {
        state_.report({Promise::no_duplicate}, "existing object {} loses key '{}'", owner,
                      claim->key());
      }
      state_.shard->remote_keys.erase(owner);
    }
    if ((owner == ObjectId{} || frees_key) && !has_claimant_key)
      state_.record_remote_key(ObjectId{claim->object()}, claim->key());
    contested.erase(claim);
  }
}

// A deletion frees its key only at the end of the batch, until which remote_keys has it.
KeyChecker::KeyConflicts KeyChecker::find_key_conflicts(const proto::KeyClaimNotice& notice) const {
  KeyConflicts conflicts;
  const auto check_key = [&](ObjectId id, const std::string& key) {
    if (key == notice.key()) conflicts.owner = id;
    if (id == ObjectId{notice.object()} && !key.empty()) conflicts.has_claimant_key = true;
  };
  for (ObjectNumber number = 0; number < state_.objects.size(); ++number) {
    const ReplayedObject& object = state_.objects[number];
    if (state_.is_in_shard(object))
      check_key(state_.get_id(number), object.details->data.unique_key());
  }
  for (const auto& [id, message] : state_.shard->messages) {
    for (const proto::Object& item : message.items())
      check_key(ObjectId{item.id()}, item.data().unique_key());
  }
  for (const auto& [id, key] : state_.shard->remote_keys) check_key(id, key);
  return conflicts;
}

}  // namespace nimbara::bench
