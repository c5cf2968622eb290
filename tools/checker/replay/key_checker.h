// Replays key claims and the directory on shard 0, and checks that a key has one owner.
#pragma once

#include "tools/checker/replay/loan_checker.h"
#include "tools/checker/replay/object_editor.h"
#include "tools/checker/replay/replay_state.h"
#include "tools/checker/replay/version_recorder.h"

namespace nimbara::bench {

class KeyChecker {
 public:
  KeyChecker(ReplayState& state, VersionRecorder& versions, ObjectEditor& editor,
             LoanChecker& loans)
      : state_(state), versions_(versions), editor_(editor), loans_(loans) {}

  void claim_key(const proto::ClaimKey& claim);
  void begin_key_claim(const proto::Operation::BeginKeyClaim& begin);
  void release_key(std::uint64_t id);
  void finish_key_claim(const proto::Operation::FinishKeyClaim& finish);
  void cancel_key_claims(std::uint64_t deleted_id);
  void receive_claim_notice(const proto::KeyClaimNotice& notice);
  void decide_key_claims(const proto::DecideKeyClaims& record);

 private:
  struct KeyConflicts {
    ObjectId owner{};  // The owner of the claimed key.
    bool has_claimant_key = false;
  };

  void send_claim_notice(std::uint64_t claim, std::uint64_t claimant, const std::string& key,
                         bool releases_key = false);
  [[nodiscard]] KeyConflicts find_key_conflicts(const proto::KeyClaimNotice& notice) const;

  ReplayState& state_;
  VersionRecorder& versions_;
  ObjectEditor& editor_;
  LoanChecker& loans_;
};

}  // namespace nimbara::bench
