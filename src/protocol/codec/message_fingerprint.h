// Lets a gateway and a client name one message without a field for that.
#pragma once

#include <algorithm>
#include <boost/container_hash/hash.hpp>
#include <cstdint>
#include <string_view>

namespace nimbara {

// A frame starts with its log index and ends with the player's own pose and results.
[[nodiscard]] inline std::uint64_t compute_message_fingerprint(std::string_view message) {
  constexpr std::size_t head_byte_count = 16;
  constexpr std::size_t tail_byte_count = 96;
  std::size_t hash = message.size();
  boost::hash_combine(hash, message.substr(0, head_byte_count));
  boost::hash_combine(hash,
                      message.substr(message.size() - std::min(message.size(), tail_byte_count)));
  return hash;
}

}  // namespace nimbara
