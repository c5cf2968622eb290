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
  // The viewpoint's pose is from `shard`, and lacks no change from before `confirmed_time`.
  void set_pose_source(ShardId shard, Instant confirmed_time) {
    pose_shard_ = shard;
    pose_confirmed_time_ = confirmed_time;
  }
  void report_gap() { is_gap_pending_ = true; }
  // Returns whether no stored event of `stream` up to `index` is left to send or skip.
  [[nodiscard]] bool has_read_stream(EventStream stream, LogIndex index) const;
  // `viewpoint` is the character, or the one that it spectates. `shards` are from EventShards.
  void write_events(const Object& character, const Object& viewpoint,
                    std::span<const ShardId> shards, proto::Frame& frame);
  // Returns the time of an event that waits for the trail of the viewpoint.
  [[nodiscard]] const std::optional<SaveTime>& get_awaited_time() const { return awaited_time_; }
  // Whether a frame is due even without other content, because its positions are old.
  [[nodiscard]] bool are_positions_due(Instant now) const { return now >= position_deadline_; }
  // Call it for each frame that is sent, after write_events.
  void write_positions(proto::Frame& frame);

 private:
  struct Cursor {
    LogIndex index{};  // The events up to it have been sent or skipped.
    bool is_reported = true;
    Instant start_time = Instant::min();  // The viewpoint was too far away for earlier events.
  };

  struct Membership {
    std::int64_t join_world_time_us = 0;
    Instant absence_time;   // The latest at which this view lacked the membership.
    Instant presence_time;  // The earliest at which it had it.
  };

  enum class Decision : std::uint8_t { send, skip, wait, report_gap };

  // Stops before `end_index`. Returns the index of the event that waits for a trail, if one does.
  std::optional<LogIndex> write_stream(const EventWindow& window, Cursor& cursor,
                                       std::optional<LogIndex> end_index, const Object& character,
                                       const Object& viewpoint, proto::Frame& frame);
  [[nodiscard]] Decision judge_event(const EventWindow::Entry& entry, const Object& character,
                                     const Object& viewpoint);
  [[nodiscard]] Decision judge_area_event(const EventWindow::Entry& entry, const Object& viewpoint);
  [[nodiscard]] Decision judge_by_trail(const proto::Event::Area& area, SaveTime time,
                                        ObjectId character);
  [[nodiscard]] Decision judge_samples(const proto::Event::Area& area, SaveTime time,
                                       ObjectId character) const;
  [[nodiscard]] Decision judge_channel_event(const EventWindow::Entry& entry) const;
  void update_memberships(const Object& character);

  const EventStore& store_;
  const TrailStore& trails_;
  Instant start_time_;
  Instant round_time_ = Instant::max();
  Instant recent_time_;  // At an area's edge, later events are judged by the present position.
  ViewpointPath path_;
  ShardId pose_shard_{};
  Instant pose_confirmed_time_ = Instant::max();
  bool is_gap_pending_ = false;
  bool has_written_ = false;
  Instant membership_check_time_ = Instant::min();
  std::optional<SaveTime> awaited_time_;
  std::map<EventStream, Cursor> cursors_;
  Instant position_deadline_ = Instant::max();
  std::shared_ptr<const proto::ObjectData> channel_source_;
  std::map<std::string, Membership> memberships_;  // By channel.
};

}  // namespace nimbara::gateway
