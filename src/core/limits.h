// Limits that more than one role enforces. docs/reference/limits.md lists them.
#pragma once

#include <cstddef>

namespace nimbara {

inline constexpr std::size_t max_peer_message_byte_count = std::size_t{256} << 20U;
inline constexpr std::size_t max_client_message_byte_count = 65'535;
inline constexpr std::size_t max_session_record_byte_count = std::size_t{16} << 20U;
inline constexpr std::size_t max_state_section_byte_count = 16'384;
// From rules version 3 the server section has room for the custom fields of all three sections.
inline constexpr std::size_t max_server_section_byte_count = 65'536;
inline constexpr std::size_t max_unique_key_byte_count = 128;
inline constexpr std::size_t max_group_member_count = 2'048;
inline constexpr std::size_t max_held_object_count = 4'096;  // Directly held, per holder.
inline constexpr std::size_t max_holder_depth = 8;
inline constexpr std::size_t max_topic_count = 262'144;  // Per feed subscriber.
// Actions of one character that are sent and whose result is not acknowledged.
inline constexpr std::size_t max_action_window = 64;

}  // namespace nimbara
