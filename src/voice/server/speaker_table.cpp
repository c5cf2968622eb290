#include "voice/server/speaker_table.h"

#include <utility>

namespace nimbara::voice {
namespace {

RateLimiter make_limiter(double units_per_second, Instant now) {
  return {units_per_second, units_per_second * to_seconds(rate_limit_burst), now};
}

}  // namespace

Speaker::Speaker(Instant now)
    : frame_limiter(make_limiter(max_frames_per_second, now)),
      byte_limiter(make_limiter(max_opus_bytes_per_second, now)),
      start_time(now),
      frame_time(now) {}

bool SpeakerTable::add_frame(ObjectId character, const proto::Speech& speech, Instant now) {
  Speaker& speaker = speakers_.try_emplace(character, now).first->second;
  if (!speaker.byte_limiter.has_capacity(now) || !speaker.frame_limiter.try_consume_unit(now))
    return false;
  speaker.byte_limiter.consume_units(static_cast<double>(speech.opus().size()));
  if (now - std::exchange(speaker.frame_time, now) >= speaker_hangover) {
    speaker.start_time = now;
    speaker.range_mm = 0;
    speaker.frames.clear();  // Those from before a pause of this process.
  }
  speaker.frames.push_back(speech);
  return true;
}

// By then both limiters are full again.
void SpeakerTable::remove_silent_speakers(Instant now) {
  boost::unordered::erase_if(speakers_, [&](const auto& entry) {
    return now - entry.second.frame_time >= 2 * rate_limit_burst;
  });
}

}  // namespace nimbara::voice
