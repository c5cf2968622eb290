// Staff commands. The action saves a message, and the target's owner executes the command, so a
// command reaches an offline or distant target exactly once. Shard 0 executes the commands that
// concern a user, and passes the message on with its result.
#pragma once

#include "game/transaction/transaction.h"

namespace nimbara::game {

[[nodiscard]] bool needs_target(const proto::StaffCommand& command, ObjectId target);

// The rule of the action `staff`. `target_kind` is ignored without a target. Throws Refusal.
void issue_command(Transaction& transaction, const proto::StaffCommand& command, ObjectId target,
                   proto::Kind target_kind);

// Like issue_command, for a script. The command's `actor` is 0.
void issue_script_command(Transaction& transaction, proto::StaffCommand command, ObjectId target);

// Executes a consumed message on the actor, and emits the outcome once it is final. Throws Refusal,
// after which the caller calls emit_outcome.
void execute_command(Transaction& transaction, const proto::MessagePayload::Staff& staff);
void emit_outcome(Transaction& transaction, const proto::MessagePayload::Staff& staff,
                  proto::ResultCode result);

}  // namespace nimbara::game
