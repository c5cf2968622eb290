// Encodes and decodes a proto::ShardState of any size. Protobuf handles less than 2 GiB per call,
// but it merges concatenated messages, so the encoding is that of one message.
#pragma once

#include <string>
#include <string_view>

#include "protocol/record.pb.h"

namespace nimbara {

// The most bytes per Protobuf call. It exceeds any single element of a state.
inline constexpr int max_state_part_byte_count = 1 << 30;

// Throws std::runtime_error if one element exceeds `max_part_byte_count`.
void append_encoded_state(proto::ShardState state, std::string& bytes,
                          int max_part_byte_count = max_state_part_byte_count);

// Returns false if `bytes` is malformed, or if one element exceeds `max_part_byte_count`.
[[nodiscard]] bool merge_encoded_state(std::string_view bytes, proto::ShardState& state,
                                       int max_part_byte_count = max_state_part_byte_count);

}  // namespace nimbara
