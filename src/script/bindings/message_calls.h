// The arguments of on_message and on_message_return. They need no loaded scripts.
#pragma once

#include "script/bindings/failures.h"

namespace nimbara::script {

// Returns the Message of sdk/lua/nimbara.lua.
[[nodiscard]] proto::Value describe_message(const proto::Message& message,
                                            const proto::Value& arguments);
// `message` is a returned one.
[[nodiscard]] Call make_return_call(const proto::Message& message,
                                    const proto::MessagePayload::Script& payload);
// Returns why the message of `call`, which has no handler and can't be kept, stays pending.
[[nodiscard]] std::string describe_waiting_return(const Call& call);

}  // namespace nimbara::script
