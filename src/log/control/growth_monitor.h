// Measures a shard's state and pending messages, and tells its nodes which growth to refuse.
#pragma once

#include <map>

#include "log/control/growth_limits.h"
#include "log/districts/restriction_relay.h"
#include "log/pipeline/dormant_waker.h"
#include "log/pipeline/session_table.h"

namespace nimbara::shard {

class GrowthMonitor {
 public:
  GrowthMonitor(const Authority& authority, SessionTable& sessions, RestrictionRelay& relay,
                DormantWaker& waker, const GrowthLimits& limits);

  void handle_applied(const proto::Record& record, const ApplyResult& result);
  [[nodiscard]] Instant poll(Instant now);
  // Returns whether this or another shard has reached twice max_state_byte_count.
  [[nodiscard]] bool is_city_full() const { return is_city_full_; }
  [[nodiscard]] bool is_state_full() const {
    return get_state_byte_count() >= limits_.max_state_byte_count;
  }
  void describe_growth(proto::Status& status) const;

 private:
  void charge_outbox_entry(const ForwardedMessageKey& key);
  void charge_sealed_group(const SealedGroupKey& key);
  [[nodiscard]] std::size_t get_backlog_byte_count() const;
  [[nodiscard]] std::size_t get_state_byte_count() const;
  [[nodiscard]] proto::GrowthRestrictions make_message_restrictions() const;

  const ObjectStore& store_;
  const LiveObjectIndex& live_objects_;
  const IndexSet& indexes_;
  const RowTable& rows_;
  const ConsoleTable& console_;
  const TransferState& transfers_;
  const MessageUsage& pending_usage_ = store_.get_message_table().get_usage();
  SessionTable& sessions_;
  RestrictionRelay& relay_;
  DormantWaker& waker_;
  GrowthLimits limits_;
  std::map<SealedGroupKey, std::size_t> sealed_byte_counts_;
  std::size_t total_sealed_byte_count_ = 0;
  std::map<ForwardedMessageKey, MessageCharge> outbox_charges_;
  MessageUsage outbox_usage_;
  Instant next_check_time_;
  bool is_city_full_ = false;
  bool has_new_messages_ = false;  // Since the restrictions were last computed.
};

}  // namespace nimbara::shard
