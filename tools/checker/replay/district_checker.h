// Checks the groups and messages that cross a district border. An object's state exists once in the
// replay, so an import must carry exactly what its seal took, and nothing can be in two shards.
#pragma once

#include "tools/checker/replay/grant_checker.h"
#include "tools/checker/replay/key_checker.h"
#include "tools/checker/replay/margin_checker.h"
#include "tools/checker/replay/message_checker.h"
#include "tools/checker/replay/recovery_checker.h"
#include "tools/checker/replay/replay_state.h"
#include "tools/checker/replay/tombstone_tracker.h"
#include "tools/checker/replay/version_recorder.h"

namespace nimbara::bench {

class DistrictChecker {
 public:
  DistrictChecker(ReplayState& state, MarginChecker& margins, VersionRecorder& versions,
                  TombstoneTracker& tombstones, MessageChecker& messages, KeyChecker& keys,
                  GrantChecker& grants, RecoveryChecker& recoveries)
      : state_(state),
        margins_(margins),
        versions_(versions),
        tombstones_(tombstones),
        messages_(messages),
        keys_(keys),
        grants_(grants),
        recoveries_(recoveries) {}

  // Returns false for an import whose seal, or a release whose import, has not been applied.
  [[nodiscard]] bool has_applied_causes(ShardId shard, const proto::DumpEntry& entry) const;
  [[nodiscard]] std::optional<ShardId> find_foreign_district(ObjectNumber anchor) const;
  void seal_group(ExpectedGrant grant, const proto::Handoff::Group& request,
                  std::uint64_t covered_slot);
  void check_departures(const proto::DumpEntry& entry);
  void apply_import(const proto::DumpEntry& entry);
  void apply_release(const proto::Release& release);

 private:
  [[nodiscard]] bool is_sealed(const proto::SealedGroup& group) const;
  void seal_object(ObjectNumber number, proto::SealedGroup& group);
  std::optional<ExpectedGrant> import_group(ReplayedShard& source, const proto::SealedGroup& group,
                                            const proto::DumpEntry& entry);
  void adopt_movement(const proto::SealedGroup& group);
  void skip_unissued_sequences(const ReplayedShard& source, const proto::Import& import);
  void import_message(const ReplayedShard& source, const proto::ForwardedMessage& forwarded);

  ReplayState& state_;
  MarginChecker& margins_;
  VersionRecorder& versions_;
  TombstoneTracker& tombstones_;
  MessageChecker& messages_;
  KeyChecker& keys_;
  GrantChecker& grants_;
  RecoveryChecker& recoveries_;
};

}  // namespace nimbara::bench
