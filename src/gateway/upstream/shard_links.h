// A gateway's links to the shards that it needs, with their subscriptions and unsent inputs.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "gateway/upstream/gateway_timing.h"
#include "gateway/upstream/input_schedule.h"
#include "gateway/upstream/link_state.h"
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

  // Returns the characters whose inputs a backlog to the leader has dropped, once it has ended.
  [[nodiscard]] std::set<ObjectId> take_dropped_characters();

  FeedSubscription subscription;
  LogMonitor monitor;
  Instant reset_time;  // The time of the latest update with is_reset.
  // Instant::max() while the present leader's latest FromReplica.may_lack_imports is true.
  Instant import_warning_end_time = Instant::min();
  InputSchedule input_schedule;
  proto::ToReplica input_message;  // Collects inputs until ShardLinks::poll sends it.
  std::set<ObjectId> dropped_characters;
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
  // After a forced recovery of shard 0, its next definition replaces one of a higher version.
  void accept_any_directory_definition() { may_have_lost_definition_ = true; }
  [[nodiscard]] Instant get_time() const { return environment_.get_time(); }

  // Redials silent leaders and drops idle links. Returns the shards of the latter.
  [[nodiscard]] std::vector<ShardId> check_links(Instant now);
  [[nodiscard]] LinkState make_state(Instant now) const;
  // Sends the changes of topics, and the inputs that are due.
  void send_messages(Instant now);
  // Dials. Returns the next deadline, also of send_messages.
  [[nodiscard]] Instant poll();

 private:
  Environment& environment_;
  ShardLinkPool<ShardFeed> pool_;
  GatewayTiming timing_;
  std::shared_ptr<const proto::WorldDefinition> shared_layout_ =
      std::make_shared<proto::WorldDefinition>();
  bool has_definition_ = false;
  bool may_have_lost_definition_ = false;
  // The index of each link at its latest check_links.
  std::map<ShardId, LogIndex> checked_indexes_;
  std::map<ShardId, Term> checked_terms_;
};

}  // namespace nimbara::gateway
