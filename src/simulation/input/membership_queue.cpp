#include "simulation/input/membership_queue.h"

#include <algorithm>

namespace nimbara::simulation {

bool MembershipQueue::defer_message(const proto::Message& message) {
  proto::MessagePayload payload;
  if (context_.definition.districts_size() <= 1 || message.is_returned() ||
      !payload.ParseFromString(message.payload()) ||
      !payload.staff().command().has_set_membership()) {
    return false;
  }
  // The log may repeat a message.
  if (!context_.outbox.is_consumed({MessageId{message.id()}, false}) &&
      std::ranges::none_of(
          entries_, [&](const Entry& entry) { return entry.message.id() == message.id(); })) {
    entries_.push_back({message, context_.event_barriers.add_request(), context_.job_count});
  }
  return true;
}

std::vector<MembershipQueue::ReleasedMessage> MembershipQueue::take_released_messages() {
  std::vector<ReleasedMessage> messages;
  std::set<ObjectId> waiting_ids;
  std::erase_if(entries_, [&](const Entry& entry) {
    const ObjectId target{entry.message.target()};
    const proto::EventBarrier* barrier = context_.event_barriers.find_answer(entry.request_number);
    const Object* root = writer_.get_store().find(target);
    if (root == nullptr) return true;
    if (barrier == nullptr || waiting_ids.contains(target) || writer_.is_locked(*root) ||
        jobs_.is_reserved({&target, 1}, entry.job_count)) {
      waiting_ids.insert(target);
      return false;
    }
    messages.push_back({entry.message, {barrier->indexes().begin(), barrier->indexes().end()}});
    return true;
  });
  return messages;
}

bool MembershipQueue::has_message(ObjectId target) const {
  return std::ranges::any_of(
      entries_, [&](const Entry& entry) { return ObjectId{entry.message.target()} == target; });
}

// The log delivers the messages to the next owner.
void MembershipQueue::release_root(ObjectId id) {
  std::erase_if(entries_,
                [&](const Entry& entry) { return ObjectId{entry.message.target()} == id; });
}

}  // namespace nimbara::simulation
