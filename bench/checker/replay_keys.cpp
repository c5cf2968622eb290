// Key claims, and the decisions of the directory on shard 0.
#include <algorithm>

#include "bench/checker/replay.h"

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
  if (!is_first) {
    shard_->open_key_claims.erase(entry);
  } else if (!notice.key().empty() && !is_claim_refused(notice)) {
    record_remote_key(ObjectId{notice.object()}, notice.key());
  }
}

// A deletion frees its key only at the end of the batch, until which remote_keys has it.
bool Replay::is_claim_refused(const proto::KeyClaimNotice& notice) const {
  const auto conflicts = [&](ObjectId id, const std::string& key) {
    return key == notice.key() || (id == ObjectId{notice.object()} && !key.empty());
  };
  for (ObjectNumber number = 0; number < objects_.size(); ++number) {
    const ReplayedObject& object = objects_[number];
    if (is_in_shard(object) && conflicts(get_id(number), object.details->data.unique_key()))
      return true;
  }
  for (const auto& [id, message] : shard_->messages) {
    for (const proto::Object& item : message.items()) {
      if (conflicts(ObjectId{item.id()}, item.data().unique_key())) return true;
    }
  }
  return std::ranges::any_of(
      shard_->remote_keys, [&](const auto& entry) { return conflicts(entry.first, entry.second); });
}

}  // namespace nimbara::bench
