// Decides from log positions alone whether a session's character was in a channel at an event.
#pragma once

#include <deque>

#include "gateway/events/audience.h"
#include "gateway/mirror/event_store.h"
#include "protocol/game.pb.h"

namespace nimbara::gateway {

class MembershipHistory {
 public:
  // The version with this number was saved at or before the event index `index` of `shard`.
  struct VersionBound {
    std::uint64_t number = 0;
    ShardId shard{};
    LogIndex index{};
  };

  explicit MembershipHistory(const EventStore& store) : store_(store) {}

  // Requires that a gateway has established `bound`, and that no copy has been observed yet.
  void resume_after(const VersionBound& bound) { bounds_ = {bound}; }
  // Requires that `character` has its controller sections.
  void observe_character(const RootCopy& character);

  // `entry` is an event of a channel other than broadcast_channel.
  [[nodiscard]] AudienceRelation find_relation(const EventWindow::Entry& entry) const;
  // Returns the earliest bound of the latest version, for the next gateway.
  [[nodiscard]] VersionBound get_latest_bound() const;

  // A service character joins the area audiences of the character that it spectates.
  [[nodiscard]] ObjectId get_spectated_id() const { return ObjectId{state_.spectated()}; }
  // The spectated id was saved after this time.
  [[nodiscard]] Instant get_spectate_time() const { return spectate_time_; }

 private:
  void add_bound(const FeedPoint& point);
  [[nodiscard]] bool follows_bound(const proto::FeedEvent& event, std::uint64_t number) const;
  // Returns whether the change to `version`, which the store lacks, has yet to arrive.
  [[nodiscard]] bool is_in_transit(const proto::MembershipVersion& version) const;
  [[nodiscard]] bool follows_missing_change(const proto::FeedEvent& event,
                                            const proto::MembershipVersion& version) const;

  const EventStore& store_;
  ObjectId character_id_{};
  std::shared_ptr<const proto::ObjectData> observed_data_;
  proto::ControllerState state_;              // That of observed_data_.
  std::optional<FeedPoint> confirmed_point_;  // state_ has every change up to this point.
  Instant copy_time_ = Instant::min();        // The latest confirmed time of an observed copy.
  std::uint32_t loan_count_ = 0;
  std::deque<VersionBound> bounds_;  // Oldest first.
  Instant spectate_time_ = Instant::min();
};

}  // namespace nimbara::gateway
