// An immutable packed level, named by its hash, and its division into chunks.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace nimbara::level {

inline constexpr std::size_t max_chunk_byte_count = std::size_t{256} << 10U;

using Hash = std::array<std::uint8_t, 32>;  // SHA-256.

// Returns 64 lowercase hexadecimal digits.
[[nodiscard]] std::string format_hash(const Hash& hash);

// Copies share the bytes, and any thread may read them.
class Level {
 public:
  // Does not validate `packed_bytes`; derive_geometry does.
  explicit Level(std::string packed_bytes);

  [[nodiscard]] std::string_view get_bytes() const { return *bytes_; }
  [[nodiscard]] const Hash& get_hash() const { return hash_; }

 private:
  std::shared_ptr<const std::string> bytes_;
  Hash hash_;
};

struct LevelManifest {
  Hash level_hash{};
  std::vector<Hash> chunk_hashes;
};

struct ChunkedLevel {
  LevelManifest manifest;
  std::vector<std::string_view> chunks;  // Views of the level's bytes.
};

// Every chunk but the last has max_chunk_byte_count bytes. `level` must outlive the chunks.
[[nodiscard]] ChunkedLevel split_level(const Level& level);

// Throws std::runtime_error unless `chunks`, in order, are the level that `manifest` names.
[[nodiscard]] Level assemble_level(const LevelManifest& manifest,
                                   std::span<const std::string_view> chunks);

}  // namespace nimbara::level
