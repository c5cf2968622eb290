#include "view_record.h"

#include <array>
#include <boost/container_hash/hash.hpp>

#include "protocol/client.pb.h"
#include "protocol/codec/client_rows.h"
#include "protocol/codec/varint.h"

namespace nimbara::sdk {
namespace {

using Schema = proto::ObjectRecord;

// The low 3 bits of a Protobuf tag.
enum WireType : std::uint8_t { varint_type, fixed64_type, bytes_type, fixed32_type = 5 };

struct CacheEntry {
  std::size_t hash = 0;  // Saves a cache miss on the details of each other entry of a set.
  std::shared_ptr<const ObjectDetails> details;
};
// The cache of details is set-associative, so that no insertion rehashes or frees many entries.
using CacheSet = std::array<CacheEntry, 4>;  // Most recently used first.
constexpr std::size_t cache_set_count = 4'096;
constexpr std::size_t max_cached_state_byte_count = 256;

// Converts a zigzag number of view units to quanta.
std::int32_t decode_coordinate(std::uint32_t number) {
  return from_view_units(static_cast<std::int32_t>((number >> 1U) ^ (0U - (number & 1U))));
}

bool append_links(std::string_view packed_bytes, std::vector<ObjectId>& links) {
  VarintReader reader(packed_bytes);
  while (reader.get_remaining_byte_count() > 0) links.push_back(ObjectId{reader.read_varint()});
  return !reader.has_failed();
}

}  // namespace

bool ViewRecord::parse_bytes(std::string_view bytes) {
  std::array<std::uint64_t, Schema::kKindFieldNumber + 1> numbers{};  // By field number.
  public_state = {};
  links.clear();
  VarintReader reader(bytes);
  while (reader.get_remaining_byte_count() > 0) {
    const std::uint64_t tag = reader.read_varint();
    const std::uint64_t field = tag >> 3U;
    const std::uint64_t wire_type = tag & 7U;
    if (field == 0) return false;
    if (wire_type == varint_type) {
      const std::uint64_t number = reader.read_varint();
      if (field < numbers.size()) numbers[field] = number;
      if (field == Schema::kLinksFieldNumber) links.push_back(ObjectId{number});
    } else if (wire_type == bytes_type) {
      const std::string_view value = reader.read_bytes(reader.read_varint());
      if (field == Schema::kPublicStateFieldNumber) public_state = value;
      if (field == Schema::kLinksFieldNumber && !append_links(value, links)) return false;
    } else if (wire_type == fixed32_type || wire_type == fixed64_type) {
      std::ignore = reader.read_bytes(wire_type == fixed32_type ? 4 : 8);
    } else {
      return false;
    }
  }
  state = {ObjectId{numbers[Schema::kIdFieldNumber]},
           Tick{numbers[Schema::kTickFieldNumber]},
           {decode_coordinate(numbers[Schema::kXFieldNumber]),
            decode_coordinate(numbers[Schema::kYFieldNumber]),
            decode_coordinate(numbers[Schema::kZFieldNumber])},
           static_cast<std::uint16_t>(numbers[Schema::kHeadingFieldNumber] << 8U),
           numbers[Schema::kLastMoveSequenceFieldNumber],
           numbers[Schema::kLastActionSequenceFieldNumber]};
  kind = static_cast<proto::Kind>(numbers[Schema::kKindFieldNumber]);
  return !reader.has_failed();
}

// The log treats the public state as opaque, so one that does not parse is shown as empty.
std::shared_ptr<const ObjectDetails> ViewRecord::intern_details() const {
  thread_local std::vector<CacheSet> cache(cache_set_count);
  std::size_t hash = std::hash<std::string_view>()(public_state);
  boost::hash_range(hash, links.begin(), links.end());
  CacheSet& entries = cache[hash % cache_set_count];
  for (auto* entry = entries.begin(); entry != entries.end() && entry->details; ++entry) {
    if (entry->hash != hash || !has_details(*entry->details)) continue;
    std::rotate(entries.begin(), entry, entry + 1);
    return entries.front().details;
  }
  auto details = std::make_shared<ObjectDetails>();
  details->serialized_public_state = public_state;
  details->links = links;
  if (!details->public_state.ParseFromString(details->serialized_public_state)) {
    details->public_state.Clear();
  }
  if (public_state.size() <= max_cached_state_byte_count) {
    std::shift_right(entries.begin(), entries.end(), 1);
    entries.front() = {hash, details};
  }
  return details;
}

}  // namespace nimbara::sdk
