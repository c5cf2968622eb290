// Lets the history compare the fields that two items had at the times of their entries.
#pragma once

#include <cstdint>

namespace nimbara::proto {
class ObjectData;
}

namespace nimbara::history {

// Returns 0 for an object that is no item.
[[nodiscard]] std::uint64_t digest_fields(const proto::ObjectData& data);
// False if either digest is 0, or if a change of the type makes the states incomparable.
[[nodiscard]] bool have_different_fields(std::uint64_t first_digest, std::uint64_t second_digest);

}  // namespace nimbara::history
