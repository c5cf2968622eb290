// The packed form of a dormant group, whose objects are the members and their contents, ascending
// by id. It has two Zstandard frames:
//
// 1. A skippable frame with the summary. For each object, that has the varints of the increase of
//    the id and of (key size * 2 + is_root), and then the unique key. Releases up to 0.6.0 omit it.
// 2. A frame, with its content size, of a serialized ShardState that has only `objects`.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "objects/object.h"

namespace nimbara {

struct SummaryEntry {
  ObjectId id{};
  bool is_root = false;
  std::string_view unique_key;
};

// Returns no value for a group whose encoding exceeds 64 MiB.
[[nodiscard]] std::optional<std::string> pack_group(std::vector<Object> objects);

// Throws Rejection if `bytes` is malformed, contradicts its summary, or has an object that is owned
// or visible.
[[nodiscard]] std::vector<Object> unpack_group(std::string_view bytes);

// Like unpack_group, but it neither parses nor checks the held objects. Requires a summary.
[[nodiscard]] std::vector<Object> unpack_roots(std::string_view bytes);

[[nodiscard]] bool has_summary(std::string_view bytes);
// `objects` is unpack_group(bytes). A summary of `bytes` is replaced.
[[nodiscard]] std::string add_summary(std::string_view bytes, std::span<const Object> objects);
// The keys point into `bytes`. Throws Rejection if the summary is absent or malformed.
[[nodiscard]] std::vector<SummaryEntry> read_summary(std::string_view bytes);

}  // namespace nimbara
