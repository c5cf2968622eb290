// A gateway's links to the shards that it needs, with their subscriptions and unsent inputs.
#pragma once

#include <map>
#include <optional>

#include "gateway/upstream/gateway_timing.h"
#include "gateway/upstream/input_schedule.h"
#include "gateway/upstream/log_monitor.h"
#include "log_client/shard_link_pool.h"

namespace nimbara::gateway {

void send_feed_receipt(Environment& environment, LogLink& link, Duration wait);

struct ShardFeed : ShardLink {
  ShardFeed(Environment& environment, ShardId shard_id, const std::vector<std::string>& addresses,
            LogIndex minimum_index, Term term = {})
      : ShardLink(environment, shard_id, addresses),
        subscription(link, minimum_index, term),
        monitor(
            subscription,
            [this, &environment](Duration wait) { send_feed_receipt(environment, link, wait); },
            environment.get_time()) {}

  // Returns whether the feed shows that a sealed group has yet to arrive. A link knows no imports
  // before its first reset.
  [[nodiscard]] bool lacks_import(ShardId source, std::uint64_t sequence) const {
    return reset_time != Instant{} && !subscription.has_imported_group(source, sequence);
  }

  FeedSubscription subscription;
  LogMonitor monitor;
  Instant reset_time;  // The time of the latest update with is_reset.
  // Instant::max() while the present leader's latest FromReplica.may_lack_imports is true.
  Instant import_warning_end_time = Instant::min();
  InputSchedule input_schedule;
  proto::ToReplica input_message;   // Collects inputs until ShardLinks::poll sends it.
  std::size_t reference_count = 0;  // Counts the topics that were added through ShardLinks.
};

// Until the first definition the only shard is 0, which stands for the configured replicas. The
// link to those is never dropped.
class ShardLinks {
 public:
  ShardLinks(Environment& environment, const std::vector<std::string>& replica_addresses);

  // Returns false if a definition with a higher version is installed.
  [[nodiscard]] bool install_definition(const proto::WorldDefinition& definition);
  void install_addresses(const proto::District& district) { pool_.install_addresses(district); }
  // Has only the districts and the version.
  [[nodiscard]] const proto::WorldDefinition& get_layout() const { return pool_.get_layout(); }
  [[nodiscard]] const GatewayTiming& get_timing() const { return timing_; }
  [[nodiscard]] bool has_districts() const { return get_layout().districts_size() > 1; }
  [[nodiscard]] bool has_shard(ShardId shard) const;

  // Requires has_shard. Dials the shard if needed, and keeps the link for some seconds.
  ShardFeed& open_feed(ShardId shard);
  // The link stays while it has a topic.
  void add_topic(ShardId shard, const Topic& topic);
  void remove_topic(ShardId shard, const Topic& topic);

  [[nodiscard]] const ShardFeed* find_feed(ShardId shard) const;
  [[nodiscard]] ShardFeed* find_feed(ConnectionId connection) {
    return pool_.find_link(connection);
  }
  [[nodiscard]] std::map<ShardId, ShardFeed>& get_feeds() { return pool_.get_links(); }
  [[nodiscard]] const std::map<ShardId, ShardFeed>& get_feeds() const { return pool_.get_links(); }
  // Returns the highest index that a link to `shard` has reached, also a dropped one.
  [[nodiscard]] LogIndex get_index(ShardId shard) const;
  // Returns 0 for a shard without a link.
  [[nodiscard]] Term get_term(ShardId shard) const;
  // After a forced recovery of shard 0, its next definition replaces one of a higher version.
  void accept_any_directory_definition() { may_have_lost_definition_ = true; }
  [[nodiscard]] Instant get_time() const { return environment_.get_time(); }

  // Redials silent leaders and drops idle links. Returns the shards of the latter.
  [[nodiscard]] std::vector<ShardId> check_links(Instant now);
  // Returns the minimum of InputSchedule::get_read_time over the links.
  [[nodiscard]] Instant get_read_time(Instant now) const;
  // The players' inputs that arrived before `time` are read before any further long work.
  void record_input_read(Instant time);
  // Returns about how long a message that is handled at `now` has waited, or 0 for up to a step.
  [[nodiscard]] Duration get_backlog(Instant now) const;
  // Returns when long work must be interrupted for the next read. That time may have passed.
  [[nodiscard]] Instant get_urgent_read_time(Instant now) const;
  // Sends the inputs that are due. Returns the next deadline.
  Instant send_inputs();
  void flush_subscriptions();
  // Sends the changes of topics and the inputs, and dials. Returns the next deadline.
  [[nodiscard]] Instant poll();

 private:
  Environment& environment_;
  ShardLinkPool<ShardFeed> pool_;
  GatewayTiming timing_;
  Instant input_read_time_;
  Duration late_read_interval_{};  // The interval before that read if it was long, and otherwise 0.
  Instant next_urgent_read_time_;  // No work is interrupted for a read before this time.
  bool has_definition_ = false;
  bool may_have_lost_definition_ = false;
  // The index of each link at its latest check_links.
  std::map<ShardId, LogIndex> checked_indexes_;
  std::map<ShardId, Term> checked_terms_;
};

}  // namespace nimbara::gateway
