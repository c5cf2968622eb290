#include "objects/message_table.h"

#include "objects/message_priority.h"

namespace nimbara {
namespace {

constexpr std::size_t message_overhead_byte_count = 256;
constexpr std::uint64_t position_count_per_priority = UINT64_MAX / message_priority_count;

}  // namespace

MessageCharge get_message_charge(const proto::Message& message) {
  return {ObjectId{message.is_returned() ? message.target() : message.sender()},
          message.ByteSizeLong() + message_overhead_byte_count};
}

void MessageUsage::add_charge(const MessageCharge& charge) {
  total_byte_count_ += charge.byte_count;
  const std::size_t byte_count = byte_counts_[charge.sender] += charge.byte_count;
  if (byte_count >= reserved_sender_byte_count) large_senders_.insert(charge.sender);
}

void MessageUsage::remove_charge(const MessageCharge& charge) {
  total_byte_count_ -= charge.byte_count;
  const std::size_t byte_count = byte_counts_[charge.sender] -= charge.byte_count;
  if (byte_count < reserved_sender_byte_count) large_senders_.erase(charge.sender);
  if (byte_count == 0) byte_counts_.erase(charge.sender);
}

std::size_t MessageUsage::get_byte_count(ObjectId sender) const {
  const auto entry = byte_counts_.find(sender);
  return entry == byte_counts_.end() ? 0 : entry->second;
}

void MessageTable::put_message(std::shared_ptr<const proto::Message> message) {
  const QueuedMessage queued{MessageId{message->id()}, ++last_arrival_number_,
                             get_message_charge(*message), message->has_loan()};
  const std::size_t priority_index = get_priority_index(*message, queued.is_urgent);
  const QueueKey key{ObjectId{message->target()},
                     queued.arrival_number + priority_index * position_count_per_priority};
  erase_message(queued.id);
  usage_.add_charge(queued.charge);
  queues_.emplace(key, queued);
  queue_keys_.emplace(queued.id, key);
  if (message->has_loan()) loan_ids_.insert(queued.id);
  messages_.emplace(queued.id, std::move(message));
}

void MessageTable::erase_message(MessageId id) {
  if (messages_.erase(id) == 0) return;
  usage_.remove_charge(queues_.extract(queue_keys_.at(id)).mapped().charge);
  queue_keys_.erase(id);
  loan_ids_.erase(id);
}

bool MessageTable::has_target(ObjectId target) const { return find_next_target(target) == target; }

std::optional<ObjectId> MessageTable::find_next_target(ObjectId first_id) const {
  const auto entry = queues_.lower_bound({first_id, 0});
  return entry == queues_.end() ? std::nullopt : std::optional{entry->first.first};
}

std::vector<MessageTable::QueuedMessage> MessageTable::collect_queue(ObjectId target,
                                                                     std::size_t max_count) const {
  std::vector<QueuedMessage> queue;
  for (auto entry = queues_.lower_bound({target, 0});
       entry != queues_.end() && entry->first.first == target && queue.size() < max_count;
       ++entry) {
    queue.push_back(entry->second);
  }
  return queue;
}

const MessageTable::QueuedMessage* MessageTable::find_next_message(
    ObjectId target, std::size_t priority_index, std::uint64_t arrival_number) const {
  const std::uint64_t first_position = priority_index * position_count_per_priority;
  const auto entry = queues_.upper_bound({target, first_position + arrival_number});
  const QueueKey end_key{target, first_position + position_count_per_priority};
  return entry != queues_.end() && entry->first < end_key ? &entry->second : nullptr;
}

}  // namespace nimbara
