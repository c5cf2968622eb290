#include "level/level.h"

#include <fmt/format.h>
#include <openssl/evp.h>

#include "core/check.h"
#include "level/limits.h"

namespace nimbara::level {
namespace {

Hash compute_hash(std::string_view bytes) {
  Hash hash{};
  const int status =
      EVP_Digest(bytes.data(), bytes.size(), hash.data(), nullptr, EVP_sha256(), nullptr);
  NIMBARA_CHECK(status == 1, "EVP_Digest returned {}", status);
  return hash;
}

void check_hash(std::string_view subject, const Hash& hash, const Hash& expected_hash) {
  if (hash == expected_hash) return;
  throw std::runtime_error(fmt::format("{} has the hash {}; expected {}", subject,
                                       format_hash(hash), format_hash(expected_hash)));
}

}  // namespace

std::string format_hash(const Hash& hash) { return fmt::format("{:02x}", fmt::join(hash, "")); }

Level::Level(std::string packed_bytes)
    : bytes_(std::make_shared<const std::string>(std::move(packed_bytes))),
      hash_(compute_hash(*bytes_)) {}

ChunkedLevel split_level(const Level& level) {
  ChunkedLevel result{{level.get_hash()}};
  for (std::size_t offset = 0; offset < level.get_bytes().size(); offset += max_chunk_byte_count) {
    result.chunks.push_back(level.get_bytes().substr(offset, max_chunk_byte_count));
    result.manifest.chunk_hashes.push_back(compute_hash(result.chunks.back()));
  }
  return result;
}

Level assemble_level(const LevelManifest& manifest, std::span<const std::string_view> chunks) {
  if (chunks.size() != manifest.chunk_hashes.size()) {
    throw std::runtime_error(fmt::format("the level has {} chunks; expected {}", chunks.size(),
                                         manifest.chunk_hashes.size()));
  }
  std::size_t byte_count = 0;
  for (const std::string_view chunk : chunks) byte_count += chunk.size();
  check_limit("the packed level's byte count", byte_count, max_level_byte_count);
  std::string bytes;
  bytes.reserve(byte_count);
  for (std::size_t index = 0; index < chunks.size(); ++index) {
    check_hash(fmt::format("level chunk {}", index), compute_hash(chunks[index]),
               manifest.chunk_hashes[index]);
    bytes += chunks[index];
  }
  Level level(std::move(bytes));
  check_hash("the assembled level", level.get_hash(), manifest.level_hash);
  return level;
}

}  // namespace nimbara::level
