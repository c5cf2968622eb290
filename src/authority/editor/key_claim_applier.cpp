#include "authority/editor/key_claim_applier.h"

#include "core/limits.h"
#include "objects/rejection.h"
#include "protocol/codec/accounts.h"

namespace nimbara {
namespace {

constexpr int max_key_claim_count = 16;

}  // namespace

void KeyClaimApplier::begin_key_claim(FencedStore& store,
                                      const proto::Operation::BeginKeyClaim& begin) {
  const ObjectId id{begin.object()};
  const std::string& key = begin.claim().key();
  // Whoever has an account's key gets its logins, so only a registration may claim it.
  if (key.empty() || key.size() > max_unique_key_byte_count ||
      key.starts_with(account_key_prefix)) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION,
                    "a claimed key needs 1 to {} bytes and may not start with '{}'",
                    max_unique_key_byte_count, account_key_prefix);
  }
  if (store.touch_object(id).data->key_claims_size() >= max_key_claim_count) {
    throw_rejection(proto::VERDICT_LIMIT_EXCEEDED, "object {} has {} key claims already",
                    begin.object(), max_key_claim_count);
  }
  store.claim_id(begin.claim().id());
  *store.edit_data(id).add_key_claims() = begin.claim();
  add_claim_notice(begin.claim().id(), id, key);
}

void KeyClaimApplier::finish_key_claim(FencedStore& store,
                                       const proto::Operation::FinishKeyClaim& finish) {
  const ObjectId id{finish.object()};
  const std::string& key = finish.granted_key();
  proto::ObjectData& data = store.edit_data(id);
  const bool has_other_key = !data.unique_key().empty() && data.unique_key() != key;
  if (data.key_claims().empty() ||
      (!key.empty() && (key != data.key_claims(0).key() || has_other_key))) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION,
                    "object {} has no claim that can end with granted_key '{}'", finish.object(),
                    key);
  }
  add_claim_notice(data.key_claims(0).id(), id, {});
  data.mutable_key_claims()->DeleteSubrange(0, 1);
  if (key.empty()) return;
  data.set_unique_key(key);
  proto::ClaimKey& granted = granted_keys_.emplace_back();
  granted.set_key(key);
  granted.set_object(finish.object());
}

void KeyClaimApplier::release_key(FencedStore& store, ObjectId id) {
  store.edit_data(id).clear_unique_key();
  add_claim_notice(/*claim=*/0, id, {});
  claim_notices_.back().set_releases_key(true);
}

void KeyClaimApplier::delete_object(FencedStore& store, const proto::Operation::Delete& deletion) {
  ObjectStore& objects = store.get_objects();
  const ObjectId id{deletion.object()};
  if (!store.touch_object(id).data->links().empty() || !objects.get_held_ids(id).empty()) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION, "deleted object {} has links or contents",
                    to_number(id));
  }
  cancel_key_claims(objects.get(id));
  objects.erase(id);
  if (deletion.is_claiming_key()) deleted_claimants_.push_back(id);
}

void KeyClaimApplier::cancel_key_claims(const Object& deleted) {
  for (const proto::KeyClaim& claim : deleted.data->key_claims()) {
    add_claim_notice(claim.id(), deleted.id, {});
    claim_notices_.back().set_releases_key(deleted.data->unique_key().empty());
  }
}

void KeyClaimApplier::add_claim_notice(std::uint64_t claim, ObjectId claimant,
                                       const std::string& key) {
  proto::KeyClaimNotice& notice = claim_notices_.emplace_back();
  notice.set_claim(claim);
  notice.set_object(to_number(claimant));
  notice.set_key(key);
}

}  // namespace nimbara
