#include "level/glb_container.h"

#include "level/limits.h"
#include "storage/encoding.h"

namespace nimbara::level {
namespace {

constexpr std::string_view glb_magic = "glTF";
constexpr std::uint32_t glb_version = 2;
constexpr std::uint32_t json_chunk_type = 0x4E4F534A;
constexpr std::uint32_t binary_chunk_type = 0x004E4942;
constexpr std::size_t header_byte_count = 12;
constexpr std::size_t chunk_header_byte_count = 8;

struct Chunk {
  std::uint32_t type = 0;
  std::string_view data;
};

std::uint32_t take_header_field(std::string_view& bytes) {
  if (bytes.size() < sizeof(std::uint32_t)) throw std::runtime_error("a GLB header is truncated");
  return storage::take_integer<std::uint32_t>(bytes);
}

Chunk take_chunk(std::string_view& bytes) {
  const std::uint32_t byte_count = take_header_field(bytes);
  const std::uint32_t type = take_header_field(bytes);
  if (byte_count > bytes.size()) {
    throw std::runtime_error(
        fmt::format("a GLB chunk declares {} bytes, but {} remain", byte_count, bytes.size()));
  }
  const Chunk chunk{type, bytes.substr(0, byte_count)};
  bytes.remove_prefix(byte_count);
  return chunk;
}

}  // namespace

bool has_glb_magic(std::string_view bytes) { return bytes.starts_with(glb_magic); }

GlbContents decode_glb(std::string_view bytes) {
  if (!has_glb_magic(bytes)) throw std::runtime_error("the GLB header is missing");
  std::string_view remainder = bytes.substr(glb_magic.size());
  if (const std::uint32_t version = take_header_field(remainder); version != glb_version) {
    throw std::runtime_error(fmt::format("GLB version {} is unsupported; expected 2", version));
  }
  if (const std::uint32_t byte_count = take_header_field(remainder); byte_count != bytes.size()) {
    throw std::runtime_error(fmt::format("the GLB header declares {} bytes, but the file has {}",
                                         byte_count, bytes.size()));
  }
  const Chunk json = take_chunk(remainder);
  if (json.type != json_chunk_type) throw std::runtime_error("the first GLB chunk is not JSON");
  const Chunk binary = remainder.empty() ? Chunk{} : take_chunk(remainder);
  return {json.data, binary.type == binary_chunk_type ? binary.data : std::string_view{}};
}

std::string encode_glb(std::string_view json, std::span<const std::string_view> binary_parts) {
  std::size_t binary_byte_count = 0;
  for (const std::string_view part : binary_parts)
    binary_byte_count += align_byte_count(part.size());
  const std::size_t byte_count = header_byte_count + 2 * chunk_header_byte_count +
                                 align_byte_count(json.size()) + binary_byte_count;
  check_limit("the packed level's byte count", byte_count, max_level_byte_count);

  std::string bytes(glb_magic);
  bytes.reserve(byte_count);
  const auto append_padded = [&](std::string_view data, char padding) {
    bytes.append(data).append(align_byte_count(data.size()) - data.size(), padding);
  };
  storage::append_integer(bytes, glb_version);
  storage::append_integer<std::uint32_t>(bytes, byte_count);
  storage::append_integer<std::uint32_t>(bytes, align_byte_count(json.size()));
  storage::append_integer(bytes, json_chunk_type);
  append_padded(json, ' ');
  storage::append_integer<std::uint32_t>(bytes, binary_byte_count);
  storage::append_integer(bytes, binary_chunk_type);
  for (const std::string_view part : binary_parts) append_padded(part, '\0');
  return bytes;
}

}  // namespace nimbara::level
