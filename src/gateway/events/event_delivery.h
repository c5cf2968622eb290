// One session's cursors in the event streams. A cursor passes an event only with proof that the
// character was in its audience (the event is sent), with proof that it was not (it is skipped), or
// with the gap flag in the same frame. A timeout can raise the flag or change the order of events,
// but never decides an audience.
#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>
#include <functional>
#include <map>
#include <span>

#include "gateway/events/membership_history.h"
#include "gateway/events/position_history.h"
#include "gateway/mirror/event_store.h"
#include "protocol/client.pb.h"

namespace nimbara::gateway {

// What the mirror has of a session in one round.
struct Listener {
  RootCopy character;
  RootCopy viewpoint;                   // The character, or the one that it spectates.
  bool has_controller_sections = true;  // Without them neither copy proves anything.
  std::span<const ShardId> shards;      // From EventShards.
  bool has_former_shards = false;       // `shards` has one that the viewpoint has left.
  bool is_target_offline = false;       // So the viewpoint is the spectator's own character.
  // With it, a skipped part of the route needs a search only near a border.
  const proto::WorldDefinition* layout = nullptr;
};

// It queues nothing: a client that can't take events now reads them from the store later.
class EventDelivery {
 public:
  // Returns a signature of its argument that holds for this session at every gateway.
  using Signer = std::function<std::uint64_t(const std::string&)>;

  // Skips the events that were saved before `now`.
  EventDelivery(const EventStore& store, const TrailStore& trails, Signer sign_text, Instant now)
      : store_(store),
        sign_text_(std::move(sign_text)),
        memberships_(store),
        positions_(trails),
        start_time_(now) {}

  // Continues a session after the positions that another connection has reported. Only the signed
  // ones are evidence of an audience. The others select the events that are decided again.
  void resume_after(const proto::ToGateway::Activate& activate);
  // For a new session whose login is requested after `time`.
  void skip_events_before(Instant time);
  void report_gap() { is_gap_pending_ = true; }

  // Call it in every round, also if the client gets no frame.
  void start_round(Instant now, Duration slot_duration);
  void write_events(const Listener& listener, proto::Frame& frame);
  // Returns whether a frame is due even without other content, because its positions are old.
  [[nodiscard]] bool are_positions_due(Instant now) const { return now >= position_deadline_; }
  // Call it for each frame that is sent, after write_events.
  void write_positions(proto::Frame& frame);

  // Returns whether no stored event of `stream` up to `index` is left to send or skip.
  [[nodiscard]] bool has_read_stream(EventStream stream, LogIndex index) const;
  // Returns the part of the viewpoint's trail that an event waits for.
  [[nodiscard]] const std::optional<TrailRange>& get_awaited_range() const {
    return positions_.get_awaited_range();
  }
  // Returns the tick after which the session has missed poses of the viewpoint, if it has. No event
  // of a distant district is then skipped until finish_route_search.
  [[nodiscard]] std::optional<Tick> start_route_search() {
    is_route_search_running_ = seen_tick_.has_value();
    return std::exchange(seen_tick_, std::nullopt);
  }
  // The search has found that the viewpoint was near the district of `shard` from `time` on.
  void record_arrival(ShardId shard, Instant time);
  void finish_route_search() { is_route_search_running_ = false; }

  enum class Decision : std::uint8_t { send, skip, wait, report_gap };

 private:
  struct Cursor {
    LogIndex index{};             // The cursor has passed every event up to this index,
    LogIndex overtaking_index{};  // and the unconditional events up to this one.
    LogIndex gap_index{};         // The client has been told of the losses up to this index.
    bool is_reported = true;
    Instant start_time = Instant::min();     // The viewpoint was too far away for earlier events.
    std::optional<Instant> wait_start_time;  // An event has waited in each frame since then.
  };

  using VersionBound = MembershipHistory::VersionBound;

  [[nodiscard]] std::uint64_t sign_bound(const VersionBound& bound) const;
  // Returns the tick after which the next gateway searches the route, or 0 for that of the client's
  // latest frame.
  [[nodiscard]] Tick get_route_tick() const { return is_route_settled_ ? Tick{} : settled_tick_; }
  void observe_listener(const Listener& listener);
  // Returns the earliest time at which the viewpoint may have arrived near a district unobserved.
  [[nodiscard]] Instant update_arrival_time(Instant confirmed_time);
  // The events from `barrier_index` on follow a waiting event of the shard's other stream. Returns
  // the index of the event at which `cursor` waits, if it does.
  std::optional<LogIndex> write_stream(const EventWindow& window, Cursor& cursor,
                                       std::optional<LogIndex> barrier_index,
                                       const Listener& listener, proto::Frame& frame);
  void write_overtaking_events(const EventWindow& window, Cursor& cursor, const Listener& listener,
                               proto::Frame& frame);
  [[nodiscard]] bool may_overtake(const Cursor& cursor, const EventWindow::Entry& entry) const;
  // `is_named` is true if the log has named the viewpoint as a receiver of this area event.
  [[nodiscard]] Decision decide_event_delivery(const Cursor& cursor,
                                               const EventWindow::Entry& entry,
                                               const Listener& listener, bool is_named);
  [[nodiscard]] AudienceRelation find_relation(const EventWindow::Entry& entry,
                                               const Listener& listener, bool is_named);
  void schedule_position_report();

  const EventStore& store_;
  Signer sign_text_;
  MembershipHistory memberships_;
  PositionHistory positions_;
  boost::container::small_flat_map<EventStream, Cursor, 2> cursors_;
  Instant start_time_;
  Instant round_time_;
  bool is_gap_pending_ = false;
  std::optional<Tick> seen_tick_;  // For the next start_route_search.
  bool is_route_search_running_ = false;
  // The viewpoint's tick at the latest frame after which no district that it has left had unread
  // events.
  Tick settled_tick_{};
  bool is_route_settled_ = true;  // That frame is the latest one.
  // Up to this time, write_events has seen the viewpoint's arrivals near districts.
  std::optional<Instant> viewpoint_check_time_;
  Duration viewpoint_lag_{};  // The age of viewpoint_check_time_ at the latest write_events.
  Instant position_deadline_ = Instant::max();
  Tick reported_route_tick_{};
  std::uint64_t reported_version_number_ = 0;
  // A bound and its signature, which the first write_events verifies.
  std::optional<std::pair<VersionBound, std::uint64_t>> claimed_bound_;
};

}  // namespace nimbara::gateway
