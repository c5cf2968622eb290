// Unique keys, and the claims that the directory on shard 0 decides exactly once.
// docs/internals/districts.md has the protocol.
#pragma once

#include "authority/apply/record_applier.h"

namespace nimbara {

class KeyRegistrar : RecordApplier {
 public:
  using RecordApplier::RecordApplier;

  void claim_key(const proto::ClaimKey& claim);
  void commit_key_claims(const StoreEditor& editor);
  void apply_claim_notice(const proto::KeyClaimNotice& notice);
  void decide_claims(const proto::DecideKeyClaims& record);
  void restore_keys(const proto::RestoreReferences& record);
  void release_key(ObjectId id);
  void export_key(ObjectId id);

 private:
  void grant_if_free(const proto::KeyClaimNotice& notice);
  Object& register_character(const proto::ClaimKey& claim);
  void claim_remote_key(const proto::ClaimKey& claim);
  [[nodiscard]] bool has_key_directory() const;
};

}  // namespace nimbara
