// Selects the events that one client is entitled to, and tracks its position in each stream.
#pragma once

#include <map>
#include <optional>
#include <span>

#include "authority/object.h"
#include "gateway/mirror/event_store.h"
#include "gateway/mirror/trail_store.h"
#include "gateway/view/viewpoint_path.h"
#include "protocol/client.pb.h"

namespace nimbara::gateway {

// How recent the mirror's copy of a character is.
struct CopySource {
  std::optional<ShardId> shard;             // Absent while the character is between two shards.
  Instant confirmed_time = Instant::max();  // The copy lacks no change from before it.
};

// It queues nothing: a client that can't take events now reads them from the store later. The
// methods of different views may run concurrently.
class EventView {
 public:
  // Skips the events that were saved before `now`.
  EventView(const EventStore& store, const TrailStore& trails, Instant now)
      : store_(store), trails_(trails), start_time_(now) {}

  // Continues a session after the positions that another connection has reported.
  void resume_after(const proto::ToGateway::Activate& activate);
  // Call it in every round, also if the client gets no frame.
  void start_round(Instant now);
  // An event waits until the copy that decides it is at least as recent as the event.
  void set_viewpoint_source(CopySource source) { viewpoint_source_ = source; }
  // `loan_count` changes with each loan of the character.
  void set_character_source(CopySource source, std::uint32_t loan_count) {
    character_source_ = source;
    loan_count_ = loan_count;
  }
  // For a new session whose login is requested after `time`.
  void skip_events_before(Instant time);
  void report_gap() { is_gap_pending_ = true; }
  // Returns whether no stored event of `stream` up to `index` is left to send or skip.
  [[nodiscard]] bool has_read_stream(EventStream stream, LogIndex index) const;
  // `viewpoint` is the character, or the one that it spectates. `shards` are from EventShards.
  void write_events(const Object& character, const Object& viewpoint,
                    std::span<const ShardId> shards, proto::Frame& frame);
  // Returns the time of an event that waits for the trail of the viewpoint.
  [[nodiscard]] const std::optional<SaveTime>& get_awaited_time() const { return awaited_time_; }
  // Returns the tick after which this view has missed steps of the viewpoint, if it has. It then
  // skips no event of a distant district until finish_route_search.
  [[nodiscard]] std::optional<Tick> start_route_search() {
    is_route_search_running_ = seen_tick_.has_value();
    return std::exchange(seen_tick_, std::nullopt);
  }
  void finish_route_search() { is_route_search_running_ = false; }
  // Whether a frame is due even without other content, because its positions are old.
  [[nodiscard]] bool are_positions_due(Instant now) const { return now >= position_deadline_; }
  // Call it for each frame that is sent, after write_events.
  void write_positions(proto::Frame& frame);

 private:
  struct Cursor {
    LogIndex index{};      // The events up to it have been sent or skipped.
    LogIndex gap_index{};  // The client has been told of the losses up to it.
    bool is_reported = true;
    Instant start_time = Instant::min();  // The viewpoint was too far away for earlier events.
  };

  struct Membership {
    std::int64_t join_world_time_us = 0;
    Instant absence_time;   // The latest at which this view lacked the membership.
    Instant presence_time;  // The earliest at which it had it.
  };

  enum class Decision : std::uint8_t { send, skip, wait, report_gap };

  // Stops before `end_index`. Returns the index of a waiting event that blocks the city stream.
  std::optional<LogIndex> write_stream(EventStream stream, const EventWindow& window,
                                       Cursor& cursor, std::optional<LogIndex> end_index,
                                       const Object& character, const Object& viewpoint,
                                       proto::Frame& frame);
  void skip_distant_stream(const EventWindow& window, Cursor& cursor) const;
  [[nodiscard]] bool is_copy_current(CopySource source, const EventWindow::Entry& entry) const;
  // Returns whether the copy is still older than `entry` after the timeout of a city stream.
  [[nodiscard]] bool is_copy_overdue(CopySource source, const EventWindow::Entry& entry) const;
  [[nodiscard]] Decision wait_for_copy(const EventWindow::Entry& entry) const;
  // `is_named`: the log has named the viewpoint as a receiver of this area event.
  [[nodiscard]] Decision judge_event(EventStream stream, const EventWindow::Entry& entry,
                                     const Object& character, const Object& viewpoint,
                                     bool is_named);
  [[nodiscard]] Decision judge_area_event(const EventWindow::Entry& entry, const Object& viewpoint);
  [[nodiscard]] Decision judge_by_trail(const proto::Event::Area& area, SaveTime time,
                                        ObjectId character);
  [[nodiscard]] Decision judge_samples(const proto::Event::Area& area, SaveTime time,
                                       ObjectId character) const;
  [[nodiscard]] Decision judge_channel_event(const EventWindow::Entry& entry);
  void update_membership_source(const Object& character);
  void update_memberships(const Object& character);

  const EventStore& store_;
  const TrailStore& trails_;
  Instant start_time_;
  Instant round_time_ = Instant::max();
  Instant recent_time_;  // At an area's edge, later events are judged by the present position.
  ViewpointPath path_;
  std::optional<Tick> seen_tick_;  // For the next start_route_search.
  bool is_route_search_running_ = false;
  CopySource viewpoint_source_;
  CopySource character_source_;
  CopySource membership_source_{.confirmed_time = Instant::min()};
  // Of the latest channel event that was judged by memberships older than itself.
  Instant overdue_event_time_ = Instant::min();
  std::uint32_t loan_count_ = 0;
  // The character's loan count and confirmed time at the latest write_events.
  std::uint32_t checked_loan_count_ = 0;
  Instant character_check_time_ = Instant::min();
  ObjectId spectated_id_{};
  Instant spectate_time_ = Instant::min();  // spectated_id_ was saved after it.
  bool is_gap_pending_ = false;
  // Up to it, write_events has seen the viewpoint's arrivals near districts.
  std::optional<Instant> viewpoint_check_time_;
  Duration viewpoint_lag_{};  // The age of that time at the latest write_events.
  std::optional<SaveTime> awaited_time_;
  std::map<EventStream, Cursor> cursors_;
  Instant position_deadline_ = Instant::max();
  std::shared_ptr<const proto::ObjectData> channel_source_;
  std::map<std::string, Membership> memberships_;  // By channel.
};

}  // namespace nimbara::gateway
