// What a leader's roster and a voice server agree on besides voice_peer.proto.
#pragma once

#include <string>

#include "core/geometry.h"
#include "protocol/codec/varint.h"

namespace nimbara::voice {

// Five varints: the id, the instance, and x, y and z as zigzag multiples of 1/64 m, rounded down.
struct RosterPosition {
  ObjectId character{};
  InstanceId instance{};
  Vector3 position;
};

void append_roster_position(const RosterPosition& row, std::string& bytes);
// The result is meaningless if reader.has_failed() afterwards.
[[nodiscard]] RosterPosition read_roster_position(VarintReader& reader);

// Returns the first 8 bytes of a SHA-256 hash. With it a voice server verifies a client's
// login_nonce, and a stolen voice credential reveals none.
[[nodiscard]] std::uint64_t compute_login_digest(ObjectId character, std::uint64_t login_nonce);

}  // namespace nimbara::voice
