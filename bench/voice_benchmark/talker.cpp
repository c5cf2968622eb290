#include "bench/voice_benchmark/talker.h"

#include <array>
#include <cstring>

#include "bench/voice_benchmark/crowd.h"
#include "protocol/codec/voice_limits.h"

namespace nimbara::bench {
namespace {

// The first word is the time at which the frame was due.
using Audio = std::array<std::uint64_t, 8>;

std::uint32_t get_sequence(Instant time) {
  return static_cast<std::uint32_t>(time.time_since_epoch() / voice_frame_duration);
}

Audio make_audio(std::uint64_t speaker, Instant time) {
  Audio audio{static_cast<std::uint64_t>(time.time_since_epoch().count())};
  for (std::size_t index = 1; index < audio.size(); ++index)
    audio.at(index) = (audio[0] + speaker + index) * 0x9E3779B97F4A7C15U;
  return audio;
}

}  // namespace

Talker::Talker(Environment& environment, VoiceClientOptions options, bool is_speaker,
               const MeasuredPeriod& period)
    : environment_(environment),
      character_(options.character),
      period_(period),
      client_(environment, std::move(options), *this),
      frame_time_(Instant::max()) {
  const Duration phase{environment.draw_random_number() % voice_frame_duration.count()};
  if (is_speaker) frame_time_ = environment.get_time() + phase;
}

// A late frame keeps its time, so the load generator's own delay counts as latency.
Instant Talker::poll() {
  for (const Instant now = environment_.get_time(); frame_time_ <= now;
       frame_time_ += voice_frame_duration) {
    proto::Speech speech;
    speech.set_sequence(get_sequence(frame_time_));
    speech.set_opus(make_audio(to_number(character_), frame_time_).data(), audio_byte_count);
    client_.send_frame(speech);
  }
  return std::min(client_.poll(), frame_time_);
}

void Talker::handle_voice_frame(const proto::VoiceFrame& frame) {
  std::int64_t time_ns = 0;
  frame.opus().copy(reinterpret_cast<char*>(&time_ns), sizeof time_ns);
  const Instant send_time{Duration{time_ns}};
  if (frame.opus().size() != audio_byte_count || frame.sequence() != get_sequence(send_time) ||
      std::memcmp(frame.opus().data(), make_audio(frame.speaker(), send_time).data(),
                  audio_byte_count) != 0) {
    ++invalid_frame_count;
    return;
  }
  if (send_time < period_.start_time.load() || send_time >= period_.end_time.load()) return;
  Stream& stream = streams[ObjectId{frame.speaker()}];
  if (stream.frame_count++ > 0) {
    invalid_frame_count += frame.sequence() <= stream.sequence ? 1 : 0;
    stream.longest_gap = std::max(stream.longest_gap, receive_time_ - stream.receive_time);
  }
  stream.sequence = frame.sequence();
  stream.receive_time = receive_time_;
  ++latency_counts[std::min<std::size_t>((receive_time_ - send_time) / 1ms,
                                         latency_bucket_count - 1)];
}

void Talker::handle_voice_state() {
  const bool has_server = !client_.get_server().empty();
  disconnect_count += is_connected.exchange(has_server) && !has_server ? 1 : 0;
}

}  // namespace nimbara::bench
