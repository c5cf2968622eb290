// Big-endian integers, whose byte order is their numeric order.
#pragma once

#include <string>
#include <string_view>

#include "core/ids.h"

namespace nimbara {

inline void append_big_endian(std::uint64_t value, std::string& key,
                              unsigned byte_count = sizeof(std::uint64_t)) {
  while (byte_count > 0) key += static_cast<char>(value >> (8 * --byte_count));
}

// Returns the id in the last 8 bytes of `key`.
[[nodiscard]] inline ObjectId read_key_id(std::string_view key) {
  std::uint64_t number = 0;
  for (const char byte : key.substr(key.size() - std::min(key.size(), sizeof number)))
    number = number << 8U | static_cast<std::uint8_t>(byte);
  return ObjectId{number};
}

}  // namespace nimbara
