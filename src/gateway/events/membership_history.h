// The channel memberships that one session has observed, with the bounds of each join and removal.
#pragma once

#include <map>
#include <vector>

#include "gateway/events/audience.h"
#include "protocol/game.pb.h"

namespace nimbara::gateway {

class MembershipHistory {
 public:
  // The arguments are the previous connection's settled values.
  void resume_after(std::uint64_t removal_count, std::int64_t join_time_us) {
    removal_count_ = removal_count;
    resumed_join_time_us_ = join_time_us;
  }
  // Requires that `character` has its controller sections.
  void observe_character(const RootCopy& character, Instant now);

  // `entry` is an event of a channel other than broadcast_channel.
  [[nodiscard]] AudienceRelation find_relation(const EventWindow::Entry& entry) const;
  // Returns the number of removals that precede every retained event. The next gateway has observed
  // none of the later ones, and learns from the difference that they exist.
  [[nodiscard]] std::uint64_t get_settled_removal_count(Instant now) const;
  // Returns the latest world time of a join whose concurrent events are no longer pending.
  [[nodiscard]] std::int64_t get_settled_join_time_us() const;

  // A service character joins the area audiences of the character that it spectates.
  [[nodiscard]] ObjectId get_spectated_id() const { return spectated_id_; }
  // The spectated id was saved after this time.
  [[nodiscard]] Instant get_spectate_time() const { return spectate_time_; }

 private:
  // A change was saved after `start`, and at or before `end`.
  struct ChangeInterval {
    std::optional<FeedPoint> start;  // Absent for a change before the first observation.
    FeedPoint end;
  };
  struct Membership {
    std::int64_t join_world_time_us = 0;
    ChangeInterval join;
  };
  using Memberships = std::map<std::string, Membership>;  // By channel.
  // The removals between two observations.
  struct Removal {
    ChangeInterval interval;
    std::uint64_t previous_removal_count = 0;
    Memberships ended_memberships;
    bool has_unobserved_membership = false;  // Its channel is unknown.
  };

  void update_memberships(const proto::ControllerState& state, const ChangeInterval& interval);
  void add_removal(Removal removal);
  // Ignores any removal.
  [[nodiscard]] static AudienceRelation compare_with_join(const Memberships& memberships,
                                                          const EventWindow::Entry& entry);

  std::shared_ptr<const proto::ObjectData> observed_data_;
  std::optional<FeedPoint> confirmed_point_;  // memberships_ has every change up to this point.
  Instant copy_time_ = Instant::min();        // The latest confirmed time of an observed copy.
  std::uint32_t loan_count_ = 0;
  std::optional<std::uint64_t> removal_count_;  // Absent before a new session's first observation.
  std::int64_t resumed_join_time_us_ = INT64_MAX;
  Memberships memberships_;
  std::vector<Removal> removals_;  // Oldest first.
  ObjectId spectated_id_{};
  Instant spectate_time_ = Instant::min();
};

}  // namespace nimbara::gateway
