// Read-only copies (ghosts) of the objects near a node's own, whichever node or shard has them: the
// doors around its characters, and the cells that its scripts read.
#pragma once

#include <memory>
#include <set>

#include "game/space/obstacles.h"
#include "log_client/merged_store.h"
#include "log_client/shard_link_pool.h"
#include "protocol/codec/observations.h"
#include "simulation/feed/changed_loan_tracker.h"
#include "simulation/feed/shard_feed.h"

namespace nimbara::simulation {

// A ghost in transit stays until its destination's feed has passed the import. A snapshot lacks a
// crossing group only if the destination has imported it, so a cell is complete once each of its
// shards has answered a probe that follows the snapshots.
//
// It dials another shard only while it reads doors near that shard's district, or any cell.
class GhostFeed final : private MirrorObserver, private MergedStore::Listener {
 public:
  GhostFeed(Environment& environment, LogLink& link);

  // Call it for each new definition.
  void set_districts(const proto::WorldDefinition& definition);
  void install_addresses(const proto::District& district) {
    neighbours_.install_addresses(district);
  }
  void set_max_door_width(std::uint32_t width_mm);
  // load_doors and request_ghosts add the positions of the neighbours' feeds that they read.
  void set_observations(std::shared_ptr<ObservationTracker> observations) {
    observations_ = std::move(observations);
  }

  // Keeps the doors around `pose` subscribed for some seconds.
  void request_doors(const Pose& pose, Instant now);
  // Returns whether get_doors has every door that can block the line from `pose` to `end`.
  // Otherwise it subscribes to them at once.
  [[nodiscard]] bool load_doors(const Pose& pose, Vector3 end);
  // Keeps the visible roots of `fine_cell` subscribed for some seconds, in every shard, since any
  // may have sent one there. Returns whether get_ghosts has them as of `min_time` or later.
  bool request_ghosts(const Cell& fine_cell, Instant now, Instant min_time);
  // The placements of the latest definition were saved by this time.
  [[nodiscard]] Instant get_definition_time() const { return definition_time_; }
  // Returns whether get_ghosts has everything that the node's own shard had saved at `time`.
  // Otherwise it asks for that.
  bool confirm_own_feed(Instant time, Instant now);
  // Only for a city with several shards.
  [[nodiscard]] ChangedLoanTracker& get_changed_loans() { return changed_loans_; }
  // Sends the new subscriptions, and ends those that were not requested recently.
  void flush_subscriptions(Instant now);

  // For the link to the node's own shard.
  void resubscribe() {
    own_feed_.get_subscription().resubscribe();
    changed_loans_.handle_leader_change(own_shard_);
  }
  void handle_loan_page(const proto::ShardPage& page) {
    changed_loans_.handle_page(own_shard_, page, environment_.get_time());
  }
  void apply_update(const proto::FeedUpdate& update) {
    merge_update(own_shard_, own_feed_, update);
  }

  // For the links to the neighbouring shards. They ignore other connections.
  void handle_connect(ConnectionId connection, const PeerIdentity& peer) {
    neighbours_.handle_connect(connection, peer);
  }
  void handle_message(ConnectionId connection, std::string_view bytes);
  void handle_disconnect(ConnectionId connection) { neighbours_.handle_disconnect(connection); }
  [[nodiscard]] Instant poll();
  void add_silent_shards(proto::Heartbeat& heartbeat) const;
  void close_links() { neighbours_.close_links(); }

  [[nodiscard]] const game::ObstacleGrid& get_doors() const { return doors_; }
  [[nodiscard]] const ObjectStore& get_ghosts() const { return ghosts_.get_store(); }

 private:
  enum class Access : std::uint8_t { prefetch, read };

  struct Neighbour : ShardLink {
    Neighbour(Environment& environment, ShardId shard_id, const std::vector<std::string>& addresses)
        : ShardLink(environment, shard_id, addresses) {
      link.ignore_presence_requests();
    }

    ShardFeed feed{link};
    Duration silence_duration{};  // Excludes most of the time in which this node was busy.
    Duration stale_duration{};    // Likewise, since its copies were last recent enough to read.
    Duration late_duration{};     // The part of stale_duration in which answers have arrived.
    // While the link counts as slow: since when, and until when unless another answer is late.
    Instant slow_start_time;
    Instant slow_end_time = Instant::min();
  };

  [[nodiscard]] bool is_silent(const Neighbour& neighbour) const;
  void measure_link(Neighbour& neighbour, Duration interval) const;
  [[nodiscard]] bool has_recent_copies(const Neighbour& neighbour) const;
  // Both request from this shard and from those whose district is within `shard_margin` of `area`.
  // They return whether the feeds have every object of the topics, in a recent state.
  bool request_door_topics(InstanceId instance, const Rectangle& area, std::int32_t shard_margin,
                           Instant now, Access access);
  bool request_topic(const Topic& topic, const Rectangle& area, std::int32_t shard_margin,
                     Instant now, Access access, Instant min_time = Instant::min());
  // Returns false if a forced recovery may have lost the state of the neighbour's copies.
  [[nodiscard]] bool observe_neighbour(Neighbour& neighbour);
  void merge_update(ShardId shard, ShardFeed& feed, const proto::FeedUpdate& update);
  void send_requests();
  [[nodiscard]] const FeedSubscription* find_subscription(ShardId shard);
  [[nodiscard]] bool is_import_awaited(const Object& ghost);
  void drop_departed_ghosts();

  void handle_movement(std::span<const ObjectIndex> indexes) override;
  void handle_upsert(ObjectIndex index, const Object* before) override;
  void handle_removal(ObjectIndex index) override;
  void handle_arrival(ObjectId id, ShardId /*shard*/) override { departed_ids_.erase(id); }
  void handle_departure(ObjectId id, const MergedStore::Departure& /*departure*/) override {
    departed_ids_.insert(id);
  }
  void handle_removal(ObjectId /*id*/) override {}

  Environment& environment_;
  std::shared_ptr<ObservationTracker> observations_ = std::make_shared<ObservationTracker>();
  ShardId own_shard_{};
  Rectangle own_area_;
  ShardFeed own_feed_;
  ShardLinkPool<Neighbour> neighbours_;
  ChangedLoanTracker changed_loans_;
  MergedStore ghosts_{*this, *this};
  std::set<ObjectId> departed_ids_;  // The ghosts that have no source.
  Duration silence_threshold_{};
  Instant definition_time_;  // The time of the latest set_districts.
  Instant poll_time_;
  Instant forget_time_;
  game::ObstacleGrid doors_;
  std::int32_t wide_door_margin_ = 0;  // How much further than a default door the widest extends.
};

}  // namespace nimbara::simulation
