#include "view_record.h"

#include <array>
#include <boost/container_hash/hash.hpp>

#include "core/thread_scratch.h"
#include "protocol/codec/state_patch.h"

namespace nimbara::sdk {
namespace {

struct CacheEntry {
  std::size_t hash = 0;  // Saves a cache miss on the details of each other entry of a set.
  DetailsPointer details;
};
// The cache of details is set-associative, so that no insertion rehashes or frees many entries.
using CacheSet = std::array<CacheEntry, 4>;  // Most recently used first.
constexpr std::size_t cache_set_count = 4'096;
constexpr std::size_t max_cached_state_byte_count = 256;

struct DetailsValue {
  [[nodiscard]] bool equals(const ObjectDetails& details) const {
    return details.serialized_public_state == public_state && details.links == links;
  }

  std::string public_state;
  std::vector<ObjectId> links;
};

// The log treats the public state as opaque, so one that does not parse is shown as empty.
DetailsPointer intern_details(const DetailsValue& value) {
  auto& cache = get_thread_scratch<std::array<CacheSet, cache_set_count>, ViewRecord>();
  std::size_t hash = std::hash<std::string_view>()(value.public_state);
  boost::hash_range(hash, value.links.begin(), value.links.end());
  CacheSet& entries = cache[hash % cache_set_count];
  for (auto* entry = entries.begin(); entry != entries.end() && entry->details; ++entry) {
    if (entry->hash != hash || !value.equals(*entry->details)) continue;
    std::rotate(entries.begin(), entry, entry + 1);
    return entries.front().details;
  }
  auto details = std::make_shared<ObjectDetails>();
  details->serialized_public_state = value.public_state;
  details->links = value.links;
  if (!details->public_state.ParseFromString(details->serialized_public_state)) {
    details->public_state.Clear();
  }
  if (value.public_state.size() <= max_cached_state_byte_count) {
    std::shift_right(entries.begin(), entries.end(), 1);
    entries.front() = {hash, details};
  }
  return details;
}

}  // namespace

DetailsPointer apply_details(std::string_view public_state, const Row& row,
                             const DetailsPointer& likely_details) {
  auto& value = get_thread_scratch<DetailsValue, ViewRecord>();
  value.links.clear();
  VarintReader links(row.links);
  while (links.get_remaining_byte_count() > 0) value.links.push_back(ObjectId{links.read_varint()});
  if (links.has_failed() || !apply_state_patch(public_state, row.state_patch, value.public_state)) {
    return nullptr;
  }
  return likely_details && value.equals(*likely_details) ? likely_details : intern_details(value);
}

ViewRecord read_record(VarintReader& reader) {
  const RecordHeader header = read_record_header(reader);
  Row row;
  if (header.id == ObjectId{} || !read_row(reader, row)) return {};
  const auto [tick_bits, move_bits, action_bits] = header.high_bits;
  const ObjectState origin{.id = header.id,
                           .tick = Tick{std::uint64_t{tick_bits} << 32U},
                           .last_move_sequence = std::uint64_t{move_bits} << 32U,
                           .last_action_sequence = std::uint64_t{action_bits} << 32U};
  return {{apply_change(origin, row.change), static_cast<proto::Kind>(header.kind),
           apply_details("", row, nullptr)},
          header.has_far_tier};
}

}  // namespace nimbara::sdk
