#include "simulation/input/goods_queue.h"

#include <algorithm>

#include "objects/message_priority.h"

namespace nimbara::simulation {
namespace {

MessageKey get_key(const proto::Message& message) {
  return {MessageId{message.id()}, message.is_returned()};
}

bool is_health_change(const proto::Message& message) {
  return get_payload_priority(message.payload()) == PayloadPriority::health_change;
}

}  // namespace

bool GoodsQueue::defer_message(const proto::Message& message) {
  // The log may repeat a message.
  if (keys_.contains(get_key(message))) return true;
  if (context_.outbox.is_consumed(get_key(message)) || !must_wait(message)) return false;
  keys_.insert(get_key(message));
  entries_.push_back({message, context_.job_count});
  return true;
}

std::vector<proto::Message> GoodsQueue::take_released_messages() {
  std::vector<proto::Message> messages;
  std::erase_if(entries_, [&](Entry& entry) {
    if (is_reserved(entry.message, entry.job_count)) return false;
    keys_.erase(get_key(entry.message));
    messages.push_back(std::move(entry.message));
    return true;
  });
  return messages;
}

// The log delivers the messages to the next owner.
void GoodsQueue::release_root(ObjectId id) {
  std::erase_if(entries_, [&](const Entry& entry) {
    return ObjectId{entry.message.target()} == id && keys_.erase(get_key(entry.message)) > 0;
  });
}

// A revive must not overtake earlier damage.
bool GoodsQueue::must_wait(const proto::Message& message) {
  if (!is_health_change(message))
    return has_goods(message) && is_reserved(message, context_.job_count);
  return is_reserved(message, context_.job_count) ||
         std::ranges::any_of(entries_, [&](const Entry& entry) {
           return entry.message.target() == message.target() && is_health_change(entry.message);
         });
}

bool GoodsQueue::is_reserved(const proto::Message& message, std::uint64_t job_count) {
  const ObjectId target{message.target()};
  return jobs_.is_reserved({&target, 1}, job_count);
}

}  // namespace nimbara::simulation
