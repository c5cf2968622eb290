// The operations that change an object's key claims, and their notices for the key directory.
#pragma once

#include "authority/editor/fenced_store.h"
#include "protocol/record.pb.h"

namespace nimbara {

// The operations throw Rejection.
class KeyClaimApplier {
 public:
  void begin_key_claim(FencedStore& store, const proto::Operation::BeginKeyClaim& begin);
  void finish_key_claim(FencedStore& store, const proto::Operation::FinishKeyClaim& finish);
  void release_key(FencedStore& store, ObjectId id);
  // Also cancels the claims of the object.
  void delete_object(FencedStore& store, const proto::Operation::Delete& deletion);

  // For the key directory, in the order of the operations.
  [[nodiscard]] const std::vector<proto::KeyClaimNotice>& get_claim_notices() const {
    return claim_notices_;
  }
  // The keys that FinishKeyClaim has written.
  [[nodiscard]] const std::vector<proto::ClaimKey>& get_granted_keys() const {
    return granted_keys_;
  }
  // The objects that were deleted with Delete.is_claiming_key.
  [[nodiscard]] const std::vector<ObjectId>& get_deleted_claimants() const {
    return deleted_claimants_;
  }

 private:
  void cancel_key_claims(const Object& deleted);
  void add_claim_notice(std::uint64_t claim, ObjectId claimant, const std::string& key);

  std::vector<proto::KeyClaimNotice> claim_notices_;
  std::vector<proto::ClaimKey> granted_keys_;
  std::vector<ObjectId> deleted_claimants_;
};

}  // namespace nimbara
