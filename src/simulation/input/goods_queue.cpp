#include "simulation/input/goods_queue.h"

namespace nimbara::simulation {

bool GoodsQueue::defer_message(const proto::Message& message) {
  const MessageKey key{MessageId{message.id()}, message.is_returned()};
  // The log may repeat a message.
  if (entries_.contains(key)) return true;
  if ((message.amount() == 0 && message.items().empty()) || context_.outbox.is_consumed(key) ||
      !is_reserved(message, context_.job_count)) {
    return false;
  }
  entries_.emplace(key, Entry{message, context_.job_count});
  return true;
}

std::vector<proto::Message> GoodsQueue::take_released_messages() {
  std::vector<proto::Message> messages;
  std::erase_if(entries_, [&](auto& entry) {
    if (is_reserved(entry.second.message, entry.second.job_count)) return false;
    messages.push_back(std::move(entry.second.message));
    return true;
  });
  return messages;
}

// The log delivers the messages to the next owner.
void GoodsQueue::release_root(ObjectId id) {
  std::erase_if(entries_,
                [&](const auto& entry) { return ObjectId{entry.second.message.target()} == id; });
}

bool GoodsQueue::is_reserved(const proto::Message& message, std::uint64_t job_count) {
  const ObjectId target{message.target()};
  return jobs_.is_reserved({&target, 1}, job_count);
}

}  // namespace nimbara::simulation
