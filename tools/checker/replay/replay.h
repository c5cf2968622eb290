// The checker's own state machine. It applies what the log accepted to a ReplayState, through one
// checker per invariant, which reports each accepted record that its rules reject.
#pragma once

#include "tools/checker/replay/action_checker.h"
#include "tools/checker/replay/checkpoint_checker.h"
#include "tools/checker/replay/district_checker.h"
#include "tools/checker/replay/event_recorder.h"
#include "tools/checker/replay/fence_checker.h"
#include "tools/checker/replay/grant_checker.h"
#include "tools/checker/replay/handoff_checker.h"
#include "tools/checker/replay/key_checker.h"
#include "tools/checker/replay/loan_checker.h"
#include "tools/checker/replay/margin_checker.h"
#include "tools/checker/replay/message_checker.h"
#include "tools/checker/replay/movement_checker.h"
#include "tools/checker/replay/object_editor.h"
#include "tools/checker/replay/obstacle_checker.h"
#include "tools/checker/replay/recovery_checker.h"
#include "tools/checker/replay/session_checker.h"
#include "tools/checker/replay/tombstone_tracker.h"
#include "tools/checker/replay/transaction_applier.h"
#include "tools/checker/replay/version_recorder.h"
#include "tools/checker/replay/world_field_checker.h"
#include "tools/checker/replay/world_loader.h"

namespace nimbara::bench {

class Replay {
 public:
  // final_reads[N], if present, is compared with the state of shard N at its index.
  // With `has_common_clock`, the timestamps of different shards are comparable. With
  // `audited_shard`, the entries of the other shards are those of their outlines (log_outline.h).
  Replay(const proto::CreateWorld& expected_world, std::span<const proto::Status> final_reads,
         std::optional<ShardId> audited_shard, bool uses_scripted_trades, bool has_common_clock,
         Findings& findings);
  Replay(const Replay&) = delete;
  Replay& operator=(const Replay&) = delete;

  // They never change, so any thread may read them.
  [[nodiscard]] std::span<const InitialObject> get_initial_objects() const {
    return state_.timeline.initial_objects;
  }
  // Returns false for an import whose seal, or a release whose import, has not been applied.
  [[nodiscard]] bool has_applied_causes(ShardId shard, const proto::DumpEntry& entry) const {
    return districts_.has_applied_causes(shard, entry);
  }
  // `time` is the record's timestamp on the harness's clock.
  void apply_entry(ShardId shard, const proto::DumpEntry& entry,
                   const DecodedRecord& decoded_record, Instant time);
  [[nodiscard]] Timeline take_timeline() &&;

 private:
  void apply_record(const proto::DumpEntry& entry);
  void apply_session_record(const proto::DumpEntry& entry);
  void apply_batch(const proto::Batch& batch, SessionId session);

  ReplayState state_;
  TaskPool tasks_;
  MarginChecker margins_{state_};
  VersionRecorder versions_{state_, margins_};
  FenceChecker fences_{state_};
  TombstoneTracker tombstones_{state_};
  ObjectEditor editor_{state_, versions_, fences_, tombstones_};
  LoanChecker loans_{state_, versions_, fences_, editor_};
  MessageChecker messages_{state_, versions_, fences_, editor_, loans_};
  KeyChecker keys_{state_, versions_, editor_, loans_};
  ObstacleChecker obstacles_{state_};
  GrantChecker grants_{state_};
  RecoveryChecker recoveries_{state_};
  DistrictChecker districts_{state_,    margins_, versions_, tombstones_,
                             messages_, keys_,    grants_,   recoveries_};
  HandoffChecker handoffs_{state_, fences_, messages_, obstacles_, grants_, districts_};
  SessionChecker sessions_{state_};
  WorldLoader world_{state_, versions_, editor_, grants_, districts_};
  ActionChecker actions_{state_, obstacles_};
  TransactionApplier transactions_{state_, editor_, loans_, messages_, keys_, actions_, obstacles_};
  WorldFieldChecker world_fields_{state_};
  EventRecorder events_{state_};
  MovementChecker movement_{state_, margins_, versions_, fences_, obstacles_, tasks_};
  CheckpointChecker checkpoints_{state_, tasks_};
};

}  // namespace nimbara::bench
