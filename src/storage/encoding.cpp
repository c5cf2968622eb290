#include "storage/encoding.h"

#include <fmt/core.h>
#include <isa-l/crc.h>

namespace nimbara::storage {

std::uint32_t compute_checksum(std::string_view bytes, std::uint32_t prefix_checksum) {
  constexpr std::size_t max_piece_byte_count = std::size_t{1} << 30U;  // ISA-L takes an int.
  std::uint32_t state = ~prefix_checksum;
  while (!bytes.empty()) {
    const std::string_view piece = bytes.substr(0, max_piece_byte_count);
    state = crc32_iscsi(reinterpret_cast<unsigned char*>(const_cast<char*>(piece.data())),
                        static_cast<int>(piece.size()), state);
    bytes.remove_prefix(piece.size());
  }
  return ~state;
}

std::string encode_envelope(std::string_view magic, std::string_view body) {
  auto [header, trailer] = frame_envelope(magic, body, {});
  return std::move(header) + trailer;
}

EnvelopeFraming frame_envelope(std::string_view magic, std::string_view body_prefix,
                               std::string_view body_suffix) {
  EnvelopeFraming framing;
  framing.header.reserve(envelope_byte_count + body_prefix.size());
  framing.header += magic;
  append_integer(framing.header, format_version);
  append_integer<std::uint64_t>(framing.header, body_prefix.size() + body_suffix.size());
  framing.header += body_prefix;
  append_integer(framing.trailer, compute_checksum(body_suffix, compute_checksum(framing.header)));
  return framing;
}

std::string_view decode_envelope(std::string_view magic, std::string_view bytes,
                                 std::string_view source_name) {
  if (bytes.size() < envelope_byte_count || !bytes.starts_with(magic)) {
    throw DamageError(fmt::format("{} does not start with a {} header", source_name, magic));
  }
  std::string_view rest = bytes.substr(magic.size());
  const auto version = take_integer<std::uint32_t>(rest);
  const auto body_byte_count = take_integer<std::uint64_t>(rest);
  if (body_byte_count != bytes.size() - envelope_byte_count) {
    throw DamageError(fmt::format("{} declares {} bytes of data but has {}", source_name,
                                  body_byte_count, bytes.size() - envelope_byte_count));
  }
  std::string_view trailer = rest.substr(body_byte_count);
  const std::uint32_t checksum = compute_checksum(bytes.substr(0, bytes.size() - trailer.size()));
  if (take_integer<std::uint32_t>(trailer) != checksum) {
    throw DamageError(fmt::format("{} fails its checksum", source_name));
  }
  if (version != format_version) {
    throw std::runtime_error(fmt::format("{} has format version {}; this release reads version {}",
                                         source_name, version, format_version));
  }
  return rest.substr(0, body_byte_count);
}

}  // namespace nimbara::storage
