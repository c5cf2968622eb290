#include "authority/apply/key_registrar.h"

#include <algorithm>

#include "authority/apply/outbox_writer.h"
#include "authority/apply/user_applier.h"
#include "authority/editor/initial_world.h"
#include "core/limits.h"
#include "protocol/codec/accounts.h"
#include "protocol/codec/conversions.h"
#include "protocol/codec/districts.h"
#include "protocol/codec/rules.h"

namespace nimbara {

void KeyRegistrar::claim_key(const proto::ClaimKey& claim) {
  if (claim.key().empty() || claim.key().size() > get_max_key_byte_count(claim.key())) {
    throw_rejection(proto::VERDICT_LIMIT_EXCEEDED, "a key has {} bytes; expected 1 to {}",
                    claim.key().size(), get_max_key_byte_count(claim.key()));
  }
  if (metadata_.transfers.is_fenced) {
    throw_rejection(proto::VERDICT_KEY_TAKEN,
                    "key '{}' may be taken in records that a forced recovery has lost",
                    claim.key());
  }
  // An object that got its key in another shard may arrive in the directory's without it.
  const Object* owner = store_.find(keys_.find_owner(claim.key()));
  const bool is_completion = owner != nullptr && owner->id == ObjectId{claim.object()} &&
                             owner->data->unique_key().empty();
  if (keys_.is_taken(claim.key()) && !is_completion) {
    throw_rejection(proto::VERDICT_KEY_TAKEN, "key '{}' is taken", claim.key());
  }
  Object* object =
      claim.object() == 0 ? &register_character(claim) : store_.find(ObjectId{claim.object()});
  if (object == nullptr && has_key_directory()) return claim_remote_key(claim);
  if (object == nullptr || (claim.object() != 0 && keys_.has_key(object->id) && !is_completion)) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION, "object {} does not exist or has a key",
                    claim.object());
  }
  auto data = std::make_shared<proto::ObjectData>(*object->data);
  data->set_unique_key(claim.key());
  object->data = std::move(data);
  keys_.put_key(claim.key(), object->id);
}

void KeyRegistrar::commit_key_claims(const StoreEditor& editor) {
  for (const proto::ClaimKey& granted : editor.get_key_claims().get_granted_keys()) {
    keys_.put_key(granted.key(), ObjectId{granted.object()});
  }
  for (const proto::KeyClaimNotice& notice : editor.get_key_claims().get_claim_notices()) {
    if (metadata_.definition->districts().empty() || has_key_directory()) {
      apply_claim_notice(notice);
      continue;
    }
    if (notice.claim() == 0) keys_.erase_key(ObjectId{notice.object()});
    proto::ForwardedMessage forwarded;
    *forwarded.mutable_key_claim() = notice;
    OutboxWriter(state_, result_).append_to_outbox(directory_shard, std::move(forwarded));
  }
}

// The two notices of a claim may come from different shards. If the deletion's arrives first, the
// claim is never granted.
void KeyRegistrar::apply_claim_notice(const proto::KeyClaimNotice& notice) {
  std::set<std::uint64_t>& open_claims = metadata_.transfers.open_key_claims;
  const ObjectId id{notice.object()};
  if (notice.releases_key()) release_key(id);
  if (notice.claim() == 0) return;
  std::vector<proto::KeyClaimNotice>& contested = metadata_.transfers.contested_key_claims;
  // A RestoreReferences may have preceded the claim's first notice.
  if (!notice.key().empty() && open_claims.contains(notice.claim()) &&
      std::ranges::count(contested, notice.claim(), &proto::KeyClaimNotice::claim) > 0) {
    return;
  }
  if (open_claims.erase(notice.claim()) > 0) {
    std::erase_if(contested, [&](const auto& other) { return other.claim() == notice.claim(); });
    return;
  }
  open_claims.insert(notice.claim());
  if (notice.key().empty() || keys_.has_key(id)) return;
  const auto must_precede = [&](const proto::KeyClaimNotice& earlier) {
    return earlier.key() == notice.key() || earlier.object() == notice.object();
  };
  if (Rules{metadata_.rules_version}.contests_key_claims &&
      (metadata_.transfers.is_fenced || keys_.is_taken(notice.key()) ||
       std::ranges::any_of(contested, must_precede))) {
    return contested.push_back(notice);
  }
  grant_if_free(notice);
}

void KeyRegistrar::decide_claims(const proto::DecideKeyClaims& record) {
  HashMap<std::uint64_t, const proto::DecideKeyClaims::Decision*> decisions;
  for (const auto& decision : record.decisions()) decisions[decision.claim()] = &decision;
  std::vector<proto::KeyClaimNotice>& contested = metadata_.transfers.contested_key_claims;
  HashSet<ObjectId> waiting_claimants;
  for (proto::KeyClaimNotice& claim : std::exchange(contested, {})) {
    const ObjectId claimant{claim.object()};
    const ObjectId owner = keys_.find_owner(claim.key());
    const auto* decision =
        waiting_claimants.contains(claimant) ? nullptr : decisions[claim.claim()];
    const bool is_owner_checked = decision != nullptr && owner == ObjectId{decision->owner()};
    if (is_owner_checked && decision->is_owner_absent()) release_key(owner);
    if (is_owner_checked ||
        (decision != nullptr && (owner == ObjectId{} || keys_.has_key(claimant)))) {
      grant_if_free(claim);
    } else {
      waiting_claimants.insert(claimant);
      contested.push_back(std::move(claim));
    }
  }
}

void KeyRegistrar::restore_keys(const proto::RestoreReferences& record) {
  if (!has_key_directory()) return;
  for (const proto::ClaimKey& grant : record.keys()) {
    const ObjectId id{grant.object()};
    if (grant.key().empty() || keys_.has_key(id) || get_store().contains(id)) continue;
    // The lost records have freed the key before they granted it again. An account keeps its
    // latest character.
    if (!grant.key().starts_with(account_key_prefix)) release_key(keys_.find_owner(grant.key()));
    keys_.put_key(grant.key(), id);
    metadata_.transfers.remote_keys.put(id, grant.key());
  }
  for (const proto::KeyClaimNotice& notice : record.claims()) {
    const Object* claimant = get_store().find(ObjectId{notice.object()});
    const bool is_finished =
        claimant != nullptr &&
        std::ranges::count(claimant->data->key_claims(), notice.claim(), &proto::KeyClaim::id) == 0;
    if (!is_finished && !metadata_.transfers.open_key_claims.contains(notice.claim()))
      apply_claim_notice(notice);
  }
}

void KeyRegistrar::grant_if_free(const proto::KeyClaimNotice& notice) {
  const ObjectId id{notice.object()};
  if (keys_.is_taken(notice.key()) || keys_.has_key(id)) return;
  keys_.put_key(notice.key(), id);
  metadata_.transfers.remote_keys.put(id, notice.key());
}

// After a forced recovery, another shard may delete a duplicate of an object of this one. Its key
// must stay, because the loader of a checkpoint indexes it.
void KeyRegistrar::release_key(ObjectId id) {
  if (!keys_.has_key(id)) return;
  const Object* resident = get_store().find(id);
  if (resident != nullptr && !resident->data->unique_key().empty()) return;
  keys_.erase_key(id);
  metadata_.transfers.remote_keys.erase(id);
  metadata_.users.remove_character(id);
}

// The directory keeps the key of an object that leaves; the other shards forget it.
void KeyRegistrar::export_key(ObjectId id) {
  if (!keys_.has_key(id)) return;
  if (has_key_directory()) {
    metadata_.transfers.remote_keys.put(id, keys_.get_key(id));
  } else {
    keys_.erase_key(id);
  }
}

Object& KeyRegistrar::register_character(const proto::ClaimKey& claim) {
  if (metadata_.last_counter == max_object_counter) {
    throw_rejection(proto::VERDICT_LIMIT_EXCEEDED, "all {} character ids are used",
                    max_object_counter);
  }
  Object registered = make_registered_character(*metadata_.definition, metadata_.last_counter + 1);
  if (claim.has_pose() && Rules{metadata_.rules_version}.has_user_directory)
    registered.pose = from_proto(claim.pose());
  auto data = std::make_shared<proto::ObjectData>(*registered.data);
  data->mutable_public_state()->append(claim.public_state());
  data->mutable_controller_state()->append(claim.controller_state());
  check_section_sizes(registered.id, *data);
  registered.data = std::move(data);
  if (claim.has_user_change()) {
    metadata_.users.put_row(
        UserApplier(state_, result_).check_row(claim.user_change(), registered.id));
  }
  ++metadata_.last_counter;
  Object& character = store_.put(std::move(registered));
  state_.indexes.update_keys(nullptr, &character);
  result_.changes.push_back({.id = character.id});
  return character;
}

void KeyRegistrar::claim_remote_key(const proto::ClaimKey& claim) {
  const ObjectId id{claim.object()};
  // A held object leaves no tombstone, so an unknown id may be in any shard.
  const Tombstone* tombstone = metadata_.transfers.tombstones.find(id);
  if (id == ObjectId{} || (tombstone != nullptr && !tombstone->destination) || keys_.has_key(id)) {
    throw_rejection(proto::VERDICT_INVALID_OPERATION, "object {} does not exist or has a key",
                    claim.object());
  }
  keys_.put_key(claim.key(), id);
  metadata_.transfers.remote_keys.put(id, claim.key());
}

bool KeyRegistrar::has_key_directory() const {
  return !metadata_.definition->districts().empty() &&
         ShardId{metadata_.definition->shard()} == directory_shard;
}

}  // namespace nimbara
