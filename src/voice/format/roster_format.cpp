#include "voice/format/roster_format.h"

#include <fmt/core.h>

#include <array>
#include <boost/endian/conversion.hpp>

#include "assets/hash.h"

namespace nimbara::voice {
namespace {

constexpr unsigned position_shift = 6;

std::int32_t read_coordinate(VarintReader& reader) {
  return static_cast<std::int32_t>(static_cast<std::uint32_t>(reader.read_signed_varint())
                                   << position_shift);
}

}  // namespace

void append_roster_position(const RosterPosition& row, std::string& bytes) {
  std::array<char, 5 * max_varint_byte_count> buffer{};
  char* end = write_varint(to_number(row.character), buffer.data());
  end = write_varint(to_number(row.instance), end);
  for (const std::int32_t coordinate : {row.position.x, row.position.y, row.position.z})
    end = write_signed_varint(coordinate >> position_shift, end);
  bytes.append(buffer.data(), end);
}

RosterPosition read_roster_position(VarintReader& reader) {
  // The elements of a braced list are evaluated in order.
  return {ObjectId{reader.read_varint()},
          InstanceId{static_cast<std::uint32_t>(reader.read_varint())},
          {read_coordinate(reader), read_coordinate(reader), read_coordinate(reader)}};
}

std::uint64_t compute_login_digest(ObjectId character, std::uint64_t login_nonce) {
  const assets::Hash hash =
      assets::compute_hash(fmt::format("voice {} {}", to_number(character), login_nonce));
  return boost::endian::load_big_u64(hash.data());
}

}  // namespace nimbara::voice
