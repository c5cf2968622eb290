// The frames that wait for the next round, and each speaker's limits.
#pragma once

#include <vector>

#include "core/containers.h"
#include "core/ids.h"
#include "core/rate_limiter.h"
#include "protocol/voice.pb.h"

namespace nimbara::voice {

inline constexpr double max_frames_per_second = 60;
inline constexpr double max_opus_bytes_per_second = 8'000;
// The burst of both limits. It covers the frames that two stalled connections deliver together.
inline constexpr Duration rate_limit_burst = 500ms;
// A speaker keeps its listeners for this long after its latest frame.
inline constexpr Duration speaker_hangover = 300ms;

struct Speaker {
  explicit Speaker(Instant now);

  RateLimiter frame_limiter;
  RateLimiter byte_limiter;
  Instant start_time;  // Since then it has had no silence of speaker_hangover.
  Instant frame_time;
  std::vector<proto::Speech> frames;  // Since the previous round.
  // These two describe the latest round with frames.
  std::uint32_t range_mm = 0;
  std::string radio_channel;
};

class SpeakerTable {
 public:
  // Returns false if the frame exceeds the speaker's limits, which hold across its connections to
  // all servers.
  bool add_frame(ObjectId character, const proto::Speech& speech, Instant now);
  void remove_silent_speakers(Instant now);
  [[nodiscard]] HashMap<ObjectId, Speaker>& get_speakers() { return speakers_; }

 private:
  HashMap<ObjectId, Speaker> speakers_;
};

}  // namespace nimbara::voice
