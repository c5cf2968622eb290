// Characters' past positions, which a gateway fetches from the log to decide delayed area events.
#pragma once

#include <optional>
#include <vector>

#include "core/containers.h"
#include "core/geometry.h"
#include "protocol/codec/event_window.h"

namespace nimbara::gateway {

// When an event was saved, on this gateway's clock and on the world clock of its shard.
struct SaveTime {
  Instant time;
  std::int64_t world_time_us = 0;
  ShardId shard{};
};

// The const methods are thread-safe.
class TrailStore {
 public:
  using Sample = proto::TrailReply::Sample;
  struct OutgoingRequest {
    ShardId shard{};
    proto::ToReplica message;
  };

  // Returns whether the replies cover `time`, even if an earlier stay is still being fetched.
  [[nodiscard]] bool has_trail(ObjectId character, SaveTime time) const;
  // The samples that may have been current at the time of an event.
  struct Candidates {
    std::vector<const Sample*> samples;  // Latest first.
    bool is_complete = false;            // False if the log lacks an earlier candidate.
    bool is_time_precise = true;         // The event's time is known to within 0.25 s.
  };
  // Requires has_trail.
  [[nodiscard]] Candidates find_candidates(ObjectId character, SaveTime time) const;
  struct Route {
    std::vector<Vector3> positions;
    std::int64_t start_time_us = INT64_MAX;  // The time of the earliest sample.
    std::int64_t end_time_us = 0;            // The time of the latest sample.
  };
  // Requires has_trail. Returns the positions since `start_time_us` that the log has.
  [[nodiscard]] Route get_route(ObjectId character, std::int64_t start_time_us) const;

  // Call it repeatedly until has_trail, and send what it returns. `shard` has the character.
  [[nodiscard]] std::optional<OutgoingRequest> request_trail(ObjectId character, ShardId shard,
                                                             SaveTime time, Instant now);
  // Returns the request for the stay before the reply's, if the trail needs it. Send it at once.
  std::optional<OutgoingRequest> handle_reply(const proto::TrailReply& reply, Instant now);
  void expire_trails(Instant now);

 private:
  // The part of a trail in one shard. Its times compare only on that shard's world clock.
  struct Stay {
    SaveTime reply_time;
    std::vector<Sample> samples;  // Latest first.
  };
  struct Trail {
    Instant request_time = Instant::min();
    Instant start_use_time = Instant::min();  // When a caller last needed the request's start.
    proto::TrailRequest request;              // For the stay that is fetched next.
    // The shard of that stay; absent when the trail is complete.
    std::optional<ShardId> pending_shard;
    Instant resend_time = Instant::min();
    std::vector<Stay> stays;  // Latest first.
  };

  [[nodiscard]] static std::optional<OutgoingRequest> take_due_request(Trail& trail, Instant now);

  HashMap<ObjectId, Trail> trails_;
  std::uint64_t last_request_ = 0;
};

}  // namespace nimbara::gateway
