#include "log/control/growth_monitor.h"

#include <algorithm>

namespace nimbara::shard {
namespace {

constexpr Duration check_interval = 50ms;

// A shard can't refuse imports, so at this size it stops the growth of their sources too.
std::size_t get_hard_limit(const GrowthLimits& limits) { return 2 * limits.max_state_byte_count; }

}  // namespace

GrowthMonitor::GrowthMonitor(const Authority& authority, SessionTable& sessions,
                             RestrictionRelay& relay, DormantWaker& waker,
                             const GrowthLimits& limits)
    : store_(authority.get_store()),
      live_objects_(authority.get_live_objects()),
      indexes_(authority.get_state().indexes),
      rows_(authority.get_state().rows),
      console_(authority.get_state().console),
      transfers_(authority.get_metadata().transfers),
      sessions_(sessions),
      relay_(relay),
      waker_(waker),
      limits_(limits) {
  for (const auto& [key, group] : transfers_.sealed_groups) charge_sealed_group(key);
  for (const auto& [key, forwarded] : transfers_.forwarded_messages) charge_outbox_entry(key);
}

void GrowthMonitor::handle_applied(const proto::Record& record, const ApplyResult& result) {
  has_new_messages_ |= !result.deliverable_messages.empty() || !result.forwarded_messages.empty();
  for (const ForwardedMessageKey& key : result.forwarded_messages) charge_outbox_entry(key);
  for (const SealedGroupKey& key : result.sealed_groups) charge_sealed_group(key);
  if (!record.has_release_entries()) return;
  const ShardId destination{record.release_entries().destination_shard()};
  for (const proto::Fence& fence : record.release_entries().groups()) {
    const SealedGroupKey key{destination, ObjectId{fence.object()}, Epoch{fence.epoch()}};
    if (const auto sealed = sealed_byte_counts_.extract(key))
      total_sealed_byte_count_ -= sealed.mapped();
  }
  auto entry = outbox_charges_.lower_bound({destination});
  while (entry != outbox_charges_.end() && !transfers_.forwarded_messages.contains(entry->first)) {
    outbox_usage_.remove_charge(entry->second);
    entry = outbox_charges_.erase(entry);
  }
}

Instant GrowthMonitor::poll(Instant now) {
  const std::size_t hard_limit = get_hard_limit(limits_);
  // Dormant groups don't restrict waking, because only waking lets anybody delete them.
  const std::size_t wakeable_byte_count =
      hard_limit - std::min(hard_limit, live_objects_.get_byte_count());
  if (std::exchange(has_new_messages_, false) || now >= next_check_time_) {
    next_check_time_ = now + check_interval;
    proto::GrowthRestrictions restrictions = make_message_restrictions();
    restrictions.set_is_state_full(get_state_byte_count() >= hard_limit);
    restrictions.set_is_waking_restricted(wakeable_byte_count == 0);
    relay_.exchange_restrictions(restrictions, now);
    is_city_full_ = restrictions.is_state_full();
    auto& senders = *restrictions.mutable_blocked_senders();
    std::sort(senders.begin(), senders.end());
    senders.erase(std::unique(senders.begin(), senders.end()), senders.end());
    if (get_state_byte_count() >= limits_.max_state_byte_count)
      restrictions.set_is_state_full(true);
    sessions_.set_restrictions(std::move(restrictions));
  }
  waker_.set_wakeable_byte_count(
      sessions_.get_restrictions().is_waking_restricted() ? 0 : wakeable_byte_count);
  return next_check_time_;
}

void GrowthMonitor::describe_growth(proto::Status& status) const {
  status.set_message_byte_count(get_backlog_byte_count());
  status.set_state_byte_count(get_state_byte_count());
  *status.mutable_restrictions() = sessions_.get_restrictions();
}

void GrowthMonitor::charge_outbox_entry(const ForwardedMessageKey& key) {
  const proto::ForwardedMessage& forwarded = *transfers_.forwarded_messages.at(key);
  if (!forwarded.has_message()) return;
  outbox_usage_.add_charge(outbox_charges_[key] = get_message_charge(forwarded.message()));
}

void GrowthMonitor::charge_sealed_group(const SealedGroupKey& key) {
  total_sealed_byte_count_ += sealed_byte_counts_[key] =
      transfers_.sealed_groups.at(key)->ByteSizeLong();
}

std::size_t GrowthMonitor::get_backlog_byte_count() const {
  return pending_usage_.get_total_byte_count() + outbox_usage_.get_total_byte_count();
}

std::size_t GrowthMonitor::get_state_byte_count() const {
  return live_objects_.get_byte_count() + store_.get_dormant_table().get_byte_count() +
         indexes_.get_byte_count() + rows_.get_pages().get_byte_count() +
         console_.get_pages().get_byte_count() + total_sealed_byte_count_ +
         get_backlog_byte_count();
}

proto::GrowthRestrictions GrowthMonitor::make_message_restrictions() const {
  proto::GrowthRestrictions restrictions;
  const std::size_t backlog_byte_count = get_backlog_byte_count();
  const std::size_t sender_limit = backlog_byte_count < limits_.max_backlog_byte_count / 2
                                       ? limits_.max_sender_byte_count
                                       : reserved_sender_byte_count;
  restrictions.set_is_message_backlog_full(backlog_byte_count >= limits_.max_backlog_byte_count);
  if (restrictions.is_message_backlog_full() || backlog_byte_count < sender_limit) {
    return restrictions;
  }
  for (const MessageUsage* usage : {&pending_usage_, &outbox_usage_}) {
    for (const ObjectId id : usage->get_large_senders()) {
      if (pending_usage_.get_byte_count(id) + outbox_usage_.get_byte_count(id) >= sender_limit) {
        restrictions.add_blocked_senders(to_number(id));
      }
    }
  }
  return restrictions;
}

}  // namespace nimbara::shard
