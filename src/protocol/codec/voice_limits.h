// The limits and conventions of voice that clients, scripts and servers share.
// docs/reference/limits.md lists them.
#pragma once

#include <fmt/core.h>

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "core/time.h"
#include "protocol/voice.pb.h"

namespace nimbara {

inline constexpr std::uint32_t voice_protocol_version = 1;
inline constexpr Duration voice_frame_duration = 20ms;
inline constexpr std::size_t max_opus_byte_count = 400;  // Of one frame.
inline constexpr std::size_t max_radio_channel_byte_count = 128;
inline constexpr std::size_t max_ignored_character_count = 256;
// A client acknowledges whenever it has received this many further messages.
inline constexpr std::uint32_t voice_acknowledgement_interval = 10;

inline constexpr std::uint32_t default_whisper_range_mm = 3'000;
inline constexpr std::uint32_t default_talk_range_mm = 15'000;
inline constexpr std::uint32_t default_shout_range_mm = 40'000;
inline constexpr std::uint32_t max_voice_range_mm = 200'000;

// Returns the value of a send_time_ms.
[[nodiscard]] inline std::uint32_t to_send_time(Instant time) {
  return static_cast<std::uint32_t>(time.time_since_epoch() / 1ms);
}

[[nodiscard]] inline bool is_valid_speech(const proto::Speech& speech) {
  return !speech.opus().empty() && speech.opus().size() <= max_opus_byte_count &&
         proto::VoiceMode_IsValid(speech.mode()) &&
         speech.radio_channel().size() <= max_radio_channel_byte_count;
}

[[nodiscard]] inline std::string describe_invalid_speech(const proto::Speech& speech) {
  return fmt::format(
      "a frame has {} bytes of opus, mode {} and {} bytes of radio_channel; expected 1 to {}, 0 to "
      "{}, and at most {}",
      speech.opus().size(), static_cast<int>(speech.mode()), speech.radio_channel().size(),
      max_opus_byte_count, static_cast<int>(proto::VoiceMode_MAX), max_radio_channel_byte_count);
}

// Its members hear the frames that name it.
[[nodiscard]] constexpr bool is_radio_channel(std::string_view channel) {
  return channel == "radio" || channel.starts_with("radio:");
}

// Its members hear all frames of each other.
[[nodiscard]] constexpr bool is_call_channel(std::string_view channel) {
  return channel.starts_with("call:");
}

}  // namespace nimbara
