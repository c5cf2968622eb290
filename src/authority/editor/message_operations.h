// The operations that send and consume messages. They throw Rejection.
#pragma once

#include "authority/editor/fenced_store.h"
#include "protocol/record.pb.h"

namespace nimbara {

void send_message(FencedStore& store, const proto::Operation::SendMessage& send);
void consume_message(FencedStore& store, const proto::Operation::ConsumeMessage& consume);

// Returns the message with sender and target swapped, or with target 0 if it was returned before.
[[nodiscard]] std::shared_ptr<const proto::Message> make_returned_message(
    const proto::Message& message);

}  // namespace nimbara
