// Characters' past positions, which a gateway fetches from the log to decide delayed area events.
#pragma once

#include <optional>
#include <vector>

#include "core/containers.h"
#include "core/geometry.h"
#include "core/request_tracker.h"
#include "protocol/codec/event_window.h"

namespace nimbara::gateway {

// The part of a trail that a caller needs.
struct TrailRange {
  std::int64_t start_world_time_us = 0;
  Instant end_time;  // On this gateway's clock.
  Epoch epoch{};     // That of a copy of the character that is current at end_time.
};

class TrailStore {
 public:
  using Sample = proto::TrailReply::Sample;
  struct OutgoingRequest {
    ShardId shard{};
    proto::ToReplica message;
  };

  // Every worker gets every reply, so each numbers its requests in a range of its own.
  TrailStore() = default;
  explicit TrailStore(std::uint64_t worker_index) : last_request_(worker_index << 48U) {}

  // Returns whether the replies cover `range`, even if an earlier stay is still being fetched.
  [[nodiscard]] bool has_trail(ObjectId character, const TrailRange& range) const;
  // The samples that may have been current when an event was saved.
  struct Candidates {
    std::vector<const Sample*> samples;  // Latest first.
    bool is_complete = false;            // False if an earlier candidate is missing.
    // They differ only within the event's record or world time, so each of them counts.
    bool are_simultaneous = true;
  };
  // Log positions order an event against every sample of its own shard, but against another shard's
  // only as far as its leader knew that log. World times then order the later ones.
  enum class Evidence : std::uint8_t { positions, positions_and_times };
  // Requires has_trail.
  [[nodiscard]] Candidates find_candidates(ObjectId character, const EventWindow::Entry& entry,
                                           Evidence evidence) const;
  struct RoutePoint {
    Vector3 position;
    Instant arrival_time;  // On this gateway's clock.
  };
  struct Route {
    std::vector<RoutePoint> points;
    std::int64_t start_time_us = INT64_MAX;  // The time of the earliest sample.
    std::int64_t end_time_us = 0;            // The time of the latest sample.
  };
  // Requires has_trail. Returns the positions since `start_time_us` that the log has.
  [[nodiscard]] Route get_route(ObjectId character, std::int64_t start_time_us) const;

  // Call it repeatedly until has_trail. `shard` has the character.
  void request_trail(ObjectId character, ShardId shard, const TrailRange& range, Instant now);
  // Requests the stay before the reply's, if the trail needs it.
  void handle_reply(const proto::TrailReply& reply, Instant now);
  void handle_leader_change(ShardId shard) { requests_.restart_destination(shard); }
  // Call it after request_trail and handle_reply, and send the results.
  [[nodiscard]] std::vector<OutgoingRequest> take_due_requests(Instant now);
  void expire_trails(Instant now);

 private:
  // The part of a trail in one shard.
  struct Stay {
    ShardId shard{};
    Instant reply_time;
    std::int64_t reply_world_time_us = 0;
    LogIndex clock_step_index{};  // As in TrailReply.
    std::vector<Sample> samples;  // Latest first.
  };
  struct Trail {
    Instant request_time = Instant::min();
    Instant start_use_time = Instant::min();  // When a caller last needed the request's start.
    proto::TrailRequest request;              // For the stay that is fetched next.
    // The shard of that stay; absent when the trail is complete.
    std::optional<ShardId> pending_shard;
    std::vector<Stay> stays;    // Latest first.
    Epoch epoch{};              // That of the TrailRange.
    bool has_departed = false;  // The character had left the latest stay's shard at its reply.
  };

  // Returns the latest time on the clock of `stay` at which the event may have been saved, or
  // nothing unless the event's world time is the earliest one.
  [[nodiscard]] static std::optional<std::int64_t> find_max_time_us(
      const Trail& trail, const Stay& stay, const EventWindow::Entry& entry);
  // Call it after each change of trail.request or trail.pending_shard.
  void update_request(ObjectId character, const Trail& trail);

  HashMap<ObjectId, Trail> trails_;
  RequestTracker<ObjectId> requests_{{.credit_count = 64, .initial_timeout = 1s, .max_timeout = 4s},
                                     /*jitter_seed=*/1};
  std::uint64_t last_request_ = 0;
};

}  // namespace nimbara::gateway
