// The pending messages of a shard, indexed by id, by target and by sender.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "core/containers.h"
#include "core/ids.h"
#include "protocol/object.pb.h"

namespace nimbara {

// A sender with fewer pending bytes is refused only when the whole backlog is at its limit.
inline constexpr std::size_t reserved_sender_byte_count = std::size_t{64} << 10U;

// What a pending message costs, and who pays for it.
struct MessageCharge {
  ObjectId sender{};           // For a returned message, the root that sent it first.
  std::size_t byte_count = 0;  // Its encoding, and an allowance for its index entries.
};

[[nodiscard]] MessageCharge get_message_charge(const proto::Message& message);

[[nodiscard]] inline bool has_goods(const proto::Message& message) {
  return message.amount() != 0 || !message.items().empty();
}

// Sums of message charges.
class MessageUsage {
 public:
  void add_charge(const MessageCharge& charge);
  void remove_charge(const MessageCharge& charge);

  [[nodiscard]] std::size_t get_total_byte_count() const { return total_byte_count_; }
  [[nodiscard]] std::size_t get_byte_count(ObjectId sender) const;
  // Returns the senders with at least reserved_sender_byte_count bytes.
  [[nodiscard]] const std::set<ObjectId>& get_large_senders() const { return large_senders_; }

 private:
  std::size_t total_byte_count_ = 0;
  HashMap<ObjectId, std::size_t> byte_counts_;
  std::set<ObjectId> large_senders_;
};

class MessageTable {
 public:
  using MessageMap = std::map<MessageId, std::shared_ptr<const proto::Message>>;
  struct QueuedMessage {
    MessageId id{};
    // Orders the queue of a target; the first is 1. It differs between replicas.
    std::uint64_t arrival_number = 0;
    MessageCharge charge;
    // A loan precedes the other messages, since their handlers may wait for it.
    bool is_urgent = false;
  };

  // Inserts the message into its target's queue, and replaces any with its id.
  void put_message(std::shared_ptr<const proto::Message> message);
  // Does nothing if the message is absent.
  void erase_message(MessageId id);

  [[nodiscard]] const MessageMap& get_messages() const { return messages_; }
  [[nodiscard]] const MessageUsage& get_usage() const { return usage_; }
  [[nodiscard]] const std::set<MessageId>& get_loan_ids() const { return loan_ids_; }
  [[nodiscard]] bool has_target(ObjectId target) const;
  // Returns the lowest target from `first_id` on that has a message.
  [[nodiscard]] std::optional<ObjectId> find_next_target(ObjectId first_id) const;
  // Returns the first `max_count` messages of the target's queue.
  [[nodiscard]] std::vector<QueuedMessage> collect_queue(ObjectId target,
                                                         std::size_t max_count = SIZE_MAX) const;
  // Returns the target's first message of that priority with a higher arrival number, or nullptr.
  [[nodiscard]] const QueuedMessage* find_next_message(ObjectId target, std::size_t priority_index,
                                                       std::uint64_t arrival_number) const;

 private:
  using QueueKey = std::pair<ObjectId, std::uint64_t>;  // The target and the position.

  MessageMap messages_;
  std::map<QueueKey, QueuedMessage> queues_;
  HashMap<MessageId, QueueKey> queue_keys_;
  std::set<MessageId> loan_ids_;
  std::uint64_t last_arrival_number_ = 0;
  MessageUsage usage_;
};

}  // namespace nimbara
