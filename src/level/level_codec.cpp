#include "level/level_codec.h"

#include <zstd.h>

#include <utility>

#include "core/check.h"
#include "level/limits.h"
#include "storage/encoding.h"

namespace nimbara::level {
namespace {

using storage::append_integer;
using storage::take_integer;

void append_vector(std::string& bytes, Vector3 vector) {
  for (const std::int32_t component : {vector.x, vector.y, vector.z})
    append_integer(bytes, component);
}

Vector3 take_vector(std::string_view& bytes) {
  return {take_integer<std::int32_t>(bytes), take_integer<std::int32_t>(bytes),
          take_integer<std::int32_t>(bytes)};
}

std::string compress_body(std::string_view body) {
  check_limit("a level asset's byte count", body.size(), max_level_byte_count);
  std::string frame(ZSTD_compressBound(body.size()), '\0');
  const std::size_t byte_count =
      ZSTD_compress(frame.data(), frame.size(), body.data(), body.size(), ZSTD_CLEVEL_DEFAULT);
  NIMBARA_CHECK(ZSTD_isError(byte_count) == 0, "ZSTD_compress: {}", ZSTD_getErrorName(byte_count));
  std::string bytes;
  append_integer(bytes, asset_format_version);
  return bytes.append(frame, 0, byte_count);
}

std::string decompress_body(std::string_view bytes) {
  if (const auto version = take_integer<std::uint32_t>(bytes); version != asset_format_version) {
    throw std::runtime_error(fmt::format("a level asset has the format version {}; expected {}",
                                         version, asset_format_version));
  }
  // The error values exceed the limit too.
  const std::size_t byte_count = ZSTD_getFrameContentSize(bytes.data(), bytes.size());
  std::string body(byte_count <= max_level_byte_count ? byte_count : 0, '\0');
  const std::size_t result = ZSTD_decompress(body.data(), body.size(), bytes.data(), bytes.size());
  if (ZSTD_isError(result) != 0 || result != byte_count)
    throw std::runtime_error("a level asset has no valid Zstandard frame");
  return body;
}

}  // namespace

std::string encode_triangles(std::span<const Triangle> triangles) {
  std::string body;
  body.reserve(triangles.size_bytes());
  Vector3 previous_vertex;
  for (const Triangle& triangle : triangles) {
    for (const Vector3& vertex : triangle)
      append_vector(body, vertex - std::exchange(previous_vertex, vertex));
  }
  return compress_body(body);
}

std::vector<Triangle> decode_triangles(std::string_view bytes) {
  const std::string body = decompress_body(bytes);
  std::vector<Triangle> triangles;
  triangles.reserve(body.size() / sizeof(Triangle));
  Vector3 previous_vertex;
  for (std::string_view remainder = body; !remainder.empty();) {
    for (Vector3& vertex : triangles.emplace_back())
      previous_vertex = vertex = previous_vertex + take_vector(remainder);
  }
  return triangles;
}

std::string encode_navmesh(const Navmesh& navmesh) {
  std::string body;
  append_vector(body, navmesh.origin);
  append_integer<std::uint32_t>(body, navmesh.polygon_count);
  append_integer<std::uint32_t>(body, navmesh.max_tile_polygon_count);
  for (const std::string& tile : navmesh.tiles) {
    append_integer<std::uint32_t>(body, tile.size());
    body += tile;
  }
  return compress_body(body);
}

Navmesh decode_navmesh(std::string_view bytes) {
  const std::string body = decompress_body(bytes);
  std::string_view remainder = body;
  Navmesh navmesh{take_vector(remainder)};
  navmesh.polygon_count = take_integer<std::uint32_t>(remainder);
  navmesh.max_tile_polygon_count = take_integer<std::uint32_t>(remainder);
  while (!remainder.empty()) {
    const auto byte_count = take_integer<std::uint32_t>(remainder);
    if (byte_count > remainder.size()) throw std::runtime_error("a navmesh tile is truncated");
    navmesh.tiles.emplace_back(remainder.substr(0, byte_count));
    remainder.remove_prefix(byte_count);
  }
  return navmesh;
}

}  // namespace nimbara::level
