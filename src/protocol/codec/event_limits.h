// The limits of an event, which nodes check before they emit it and the log before it accepts it.
#pragma once

#include "core/limits.h"
#include "protocol/record.pb.h"

namespace nimbara {

inline constexpr std::size_t max_event_name_byte_count = 128;  // Also of a channel.
inline constexpr std::size_t max_event_payload_byte_count = max_state_section_byte_count;

[[nodiscard]] inline bool is_within_limits(const proto::Event& event) {
  return event.name().size() <= max_event_name_byte_count &&
         event.channel().size() <= max_event_name_byte_count &&
         event.payload().size() <= max_event_payload_byte_count;
}

}  // namespace nimbara
