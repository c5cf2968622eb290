// Routes messages, and checks that each is consumed once, returned or recovered.
#pragma once

#include "tools/checker/replay/fence_checker.h"
#include "tools/checker/replay/loan_checker.h"
#include "tools/checker/replay/object_editor.h"
#include "tools/checker/replay/replay_state.h"
#include "tools/checker/replay/version_recorder.h"

namespace nimbara::bench {

class MessageChecker {
 public:
  MessageChecker(ReplayState& state, VersionRecorder& versions, FenceChecker& fences,
                 ObjectEditor& editor, LoanChecker& loans)
      : state_(state), versions_(versions), fences_(fences), editor_(editor), loans_(loans) {}

  void send_message(const proto::Operation::SendMessage& send);
  void consume_message(const proto::Operation::ConsumeMessage& consume);
  void route_messages();
  // Without `may_forward`, a message for another shard waits for a RecoverMessages record.
  void route_message(proto::Message& message, bool may_forward,
                     std::optional<ShardId> target_shard = std::nullopt);
  void recover_messages(const proto::RecoverMessages& recovery);
  void redirect_message(const proto::ChangeUser& change);

 private:
  [[nodiscard]] std::optional<ShardId> find_forwarding_shard(const proto::Message& message) const;
  [[nodiscard]] bool may_exceed_target_limit(const proto::Message& message) const;
  [[nodiscard]] bool awaits_user_directory(const proto::Message& message) const;
  void defer_long_queues();

  ReplayState& state_;
  VersionRecorder& versions_;
  FenceChecker& fences_;
  ObjectEditor& editor_;
  LoanChecker& loans_;
};

}  // namespace nimbara::bench
