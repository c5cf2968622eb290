// The frames of one session: its subscriptions, what its client has seen, and what it gets next.
#pragma once

#include <optional>

#include "gateway/connection/character_lookup.h"
#include "gateway/connection/player_channel.h"
#include "gateway/connection/session_events.h"
#include "gateway/view/client_view.h"
#include "gateway/view/private_view.h"
#include "gateway/view/spectator.h"

namespace nimbara::gateway {

// The memory that the frames of a round use in turn.
struct FrameScratch {
  explicit FrameScratch(WorldProxy& world) : workspace(world) {}

  ViewWorkspace workspace;
  proto::FromGateway message;
};

class FramePublisher {
 public:
  FramePublisher(GatewayContext& context, PlayerChannel& channel, const CharacterLookup& lookup,
                 FeedPositions& positions, bool can_spectate);

  // True from the first frame on.
  [[nodiscard]] bool is_established() const { return is_established_; }
  [[nodiscard]] std::size_t count_visible_objects() const { return view_.count_objects(); }
  [[nodiscard]] std::size_t count_near_objects() const { return view_.count_near_objects(); }
  [[nodiscard]] PrivateView& get_private_view() { return private_view_; }

  void resume_session(const proto::ToGateway::Activate& activation) {
    is_resumed_ = true;
    events_.resume_after(activation);
  }
  void report_event_gap() { events_.get_delivery().report_gap(); }
  // Returns whether the mirror has enough of `character` for a login or a resumption.
  [[nodiscard]] bool is_view_complete();
  [[nodiscard]] bool can_send_welcome(const Object& character) const;
  void allow_incomplete_inventory() { allows_incomplete_inventory_ = true; }
  void accept_partial_world_fields() { accepts_partial_world_fields_ = true; }
  [[nodiscard]] bool is_showing_shard(ShardId shard) const {
    return std::ranges::count(subscription_.get_shards(), shard) > 0;
  }
  // Subscribes to the view of `character`, or closes the channel if that is refused. A login's
  // first subscription waits while the feed has a backlog of snapshots.
  void follow_character(const Object& character);
  void expire_after_record_loss();
  [[nodiscard]] bool must_defer_subscription() const;
  [[nodiscard]] bool has_subscribed() const { return viewpoint_ != nullptr; }
  // Returns whether the mirror has everything for the first frame.
  [[nodiscard]] bool can_start_view(Instant now);
  // Sets what the first frame tells about the session.
  void set_welcome(const proto::SessionProof& proof, std::uint64_t pending_action_limit);

  // Returns false if the session may omit `round`.
  [[nodiscard]] bool needs_round(const Round& round) const;
  // By the session's phase alone.
  [[nodiscard]] bool are_tile_updates_due(const Round& round) const {
    return make_frame_plan(context_.definition.get_policy(), round, view_phase_).has_tile_updates;
  }
  // As in PlayerSession.
  void prefetch_frame(PrefetchStage stage, bool has_tile_updates) const;
  // As in PlayerSession. Without `character` the round sends nothing.
  void prepare_round(const Object* character);
  void publish_round(const std::optional<Round>& round, FrameScratch& scratch, Instant now);

 private:
  [[nodiscard]] bool must_await_cells();
  [[nodiscard]] bool are_entries_overdue() const;
  [[nodiscard]] bool needs_notice(const Round& round) const;
  [[nodiscard]] bool may_lack_near_step(const Round& round) const;
  [[nodiscard]] std::optional<FramePlan> plan_frame(const Round& round, const Object& character,
                                                    Instant now);
  void send_frame(FramePlan plan, const Object& character, FrameScratch& scratch, Instant now);
  void write_welcome(const Object& character, proto::Frame::Welcome& welcome) const;

  GatewayContext& context_;
  PlayerChannel& channel_;
  const CharacterLookup& lookup_;
  FeedPositions& positions_;
  bool can_spectate_;
  bool is_resumed_ = false;  // The client has private state from an earlier connection.
  bool allows_incomplete_inventory_ = false;
  bool accepts_partial_world_fields_ = false;
  bool is_established_ = false;
  ObjectIndex character_index_ = absent_object_index;  // At the latest round, for prefetching.
  const Object* round_character_ = nullptr;  // From prepare_round until the end of that round.
  const Object* viewpoint_ = nullptr;  // Likewise: the character, or the one that it spectates.
  std::uint64_t view_phase_ = 0;       // Sessions of equal phase get outer tiers in the same slots.
  std::uint64_t postponed_slot_count_ = 0;  // Since the latest planned tile updates.
  std::uint64_t feed_gap_count_ = 0;        // RoundProgress::gap_count at the latest round.
  std::uint64_t sent_step_count_ = 0;       // RoundProgress::step_count at the latest near set.
  // The slot of the latest early round that has served the session.
  Slot early_slot_{};
  std::uint64_t sent_world_field_change_count_ = 0;
  std::uint64_t sent_definition_change_count_ = 0;
  std::uint32_t sent_clock_rate_permille_ = 0;
  bool is_sent_view_incomplete_ = false;
  int sent_withheld_area_count_ = 0;
  ViewSubscription subscription_;
  ClientView view_;
  PrivateView private_view_;
  Spectator spectator_;
  proto::Frame::Welcome welcome_;
  SessionEvents events_{context_, welcome_};
  Instant target_deadline_ = Instant::max();   // The end of the wait for a spectated character.
  Instant transit_deadline_ = Instant::max();  // The end of the present MemberWait::transit.
  // The end of the first frame's wait for a withheld group.
  Instant group_deadline_ = Instant::max();
};

}  // namespace nimbara::gateway
