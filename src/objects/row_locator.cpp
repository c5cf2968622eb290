#include "objects/row_locator.h"

#include "protocol/codec/varint.h"

namespace nimbara {
namespace {

// Beyond this many known indexes per element of the store, nearly all belong to outdated slices.
constexpr std::size_t max_index_count_per_element = 4;

std::uint64_t hash_ids(std::span<const MovementRow> rows) {
  std::uint64_t hash = 0;
  for (const MovementRow& row : rows) hash = (hash + to_number(row.id)) * 0x9E3779B97F4A7C15U;
  return hash;
}

}  // namespace

std::span<const ObjectIndex> RowLocator::guess_indexes(
    const ObjectStore& store, const google::protobuf::RepeatedPtrField<std::string>& slices,
    std::span<const MovementRow> rows) {
  if (known_indexes_.size() > max_index_count_per_element * store.get_element_count()) {
    known_indexes_.clear();
    ranges_.clear();
  }
  struct Lookup {
    std::span<const MovementRow> rows;
    std::uint64_t hash = 0;
    Range range;
  };
  std::vector<Lookup> lookups;
  lookups.reserve(slices.size());
  for (const std::string& slice : slices) {
    const std::span<const MovementRow> slice_rows = rows.first(VarintReader(slice).read_varint());
    lookups.push_back({slice_rows, hash_ids(slice_rows)});
    rows = rows.subspan(slice_rows.size());
  }
  // A loop of its own, so that the cache misses of different slices overlap.
  for (Lookup& lookup : lookups) {
    const auto entry = ranges_.find(lookup.hash);
    if (entry == ranges_.end()) continue;
    lookup.range = entry->second;
    __builtin_prefetch(known_indexes_.data() + lookup.range.offset);
  }
  indexes_.clear();
  for (const Lookup& lookup : lookups) {
    if (lookup.range.row_count != lookup.rows.size()) {
      locate_slice(store, lookup.rows);
      continue;
    }
    const auto known = std::span(known_indexes_).subspan(lookup.range.offset, lookup.rows.size());
    indexes_.insert(indexes_.end(), known.begin(), known.end());
  }
  return indexes_;
}

void RowLocator::locate_slice(const ObjectStore& store, std::span<const MovementRow> rows) {
  store.locate_rows(rows, slice_indexes_);
  indexes_.insert(indexes_.end(), slice_indexes_.begin(), slice_indexes_.end());
  if (std::ranges::count(slice_indexes_, absent_object_index) > 0) return;
  ranges_[hash_ids(rows)] = {known_indexes_.size(), rows.size()};
  known_indexes_.insert(known_indexes_.end(), slice_indexes_.begin(), slice_indexes_.end());
}

}  // namespace nimbara
