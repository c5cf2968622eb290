// Key claims, and the decisions of the directory on shard 0.
#include <algorithm>

#include "tools/checker/replay/replay.h"

namespace nimbara::bench {

void Replay::begin_key_claim(const Operation::BeginKeyClaim& begin) {
  claim_id(begin.claim().id());
  *edit_object(begin.object()).data.add_key_claims() = begin.claim();
  send_claim_notice(begin.claim().id(), begin.object(), begin.claim().key());
}

void Replay::finish_key_claim(const Operation::FinishKeyClaim& finish) {
  proto::ObjectData& data = edit_object(finish.object()).data;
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

void Replay::cancel_key_claims(std::uint64_t deleted_id) {
  const proto::ObjectData& data = edit_object(deleted_id).data;
  for (const proto::KeyClaim& claim : data.key_claims()) {
    send_claim_notice(claim.id(), deleted_id, {}, /*releases_key=*/data.unique_key().empty());
  }
}

void Replay::send_claim_notice(std::uint64_t claim, std::uint64_t claimant, const std::string& key,
                               bool releases_key) {
  proto::ForwardedMessage forwarded;
  forwarded.mutable_key_claim()->set_claim(claim);
  forwarded.mutable_key_claim()->set_object(claimant);
  forwarded.mutable_key_claim()->set_key(key);
  forwarded.mutable_key_claim()->set_releases_key(releases_key);
  if (shard_->id == ShardId{}) return receive_claim_notice(forwarded.key_claim());
  append_to_outbox(ShardId{}, std::move(forwarded));
}

void Replay::receive_claim_notice(const proto::KeyClaimNotice& notice) {
  if (notice.releases_key()) shard_->remote_keys.erase(ObjectId{notice.object()});
  const auto [entry, is_first] = shard_->open_key_claims.insert(notice.claim());
  auto& contested = shard_->contested_key_claims;
  if (!is_first) {
    shard_->open_key_claims.erase(entry);
    std::erase_if(contested, [&](const auto& other) { return other.claim() == notice.claim(); });
  }
  if (!is_first || notice.key().empty()) return;
  const auto [owner, has_claimant_key] = find_key_conflicts(notice);
  if (has_claimant_key) return;
  const bool has_predecessor = std::ranges::any_of(contested, [&](const auto& other) {
    return other.key() == notice.key() || other.object() == notice.object();
  });
  if (owner == ObjectId{} && !has_predecessor) {
    record_remote_key(ObjectId{notice.object()}, notice.key());
  } else if (shard_->rules_version >= 4) {
    contested.push_back(notice);
  }
}

void Replay::decide_key_claims(const proto::DecideKeyClaims& record) {
  auto& contested = shard_->contested_key_claims;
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
      const ObjectNumber number = timeline_.find_object(owner);
      if (number != no_object && objects_[number].details->is_present &&
          !is_deleted_in_loan(owner)) {
        report({Promise::no_duplicate}, "existing object {} loses key '{}'", owner, claim->key());
      }
      shard_->remote_keys.erase(owner);
    }
    if ((owner == ObjectId{} || frees_key) && !has_claimant_key)
      record_remote_key(ObjectId{claim->object()}, claim->key());
    contested.erase(claim);
  }
}

// A deletion frees its key only at the end of the batch, until which remote_keys has it.
Replay::KeyConflicts Replay::find_key_conflicts(const proto::KeyClaimNotice& notice) const {
  KeyConflicts conflicts;
  const auto check_key = [&](ObjectId id, const std::string& key) {
    if (key == notice.key()) conflicts.owner = id;
    if (id == ObjectId{notice.object()} && !key.empty()) conflicts.has_claimant_key = true;
  };
  for (ObjectNumber number = 0; number < objects_.size(); ++number) {
    const ReplayedObject& object = objects_[number];
    if (is_in_shard(object)) check_key(get_id(number), object.details->data.unique_key());
  }
  for (const auto& [id, message] : shard_->messages) {
    for (const proto::Object& item : message.items())
      check_key(ObjectId{item.id()}, item.data().unique_key());
  }
  for (const auto& [id, key] : shard_->remote_keys) check_key(id, key);
  return conflicts;
}

}  // namespace nimbara::bench
