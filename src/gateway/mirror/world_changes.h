// What a copy of the mirror lacks.
#pragma once

#include <bit>
#include <cstdint>
#include <vector>

namespace nimbara::gateway {

// A set of small array indexes.
class IndexSet {
 public:
  void insert_index(std::uint32_t index) {
    if (index / 64 >= words_.size()) [[unlikely]]
      words_.resize(index / 64 + 1);
    words_[index / 64] |= std::uint64_t{1} << index % 64;
  }
  void erase_index(std::uint32_t index) {
    if (index / 64 < words_.size()) words_[index / 64] &= ~(std::uint64_t{1} << index % 64);
  }
  [[nodiscard]] bool contains(std::uint32_t index) const {
    return index / 64 < words_.size() && (words_[index / 64] >> index % 64 & 1U) != 0;
  }
  void insert_indexes(const IndexSet& other) {
    if (other.words_.size() > words_.size()) words_.resize(other.words_.size());
    for (std::size_t word = 0; word < other.words_.size(); ++word)
      words_[word] |= other.words_[word];
  }
  // In ascending order.
  template <typename Visitor>
  void visit_indexes(Visitor visit) const {
    for (std::uint32_t word = 0; word < words_.size(); ++word) {
      for (std::uint64_t bits = words_[word]; bits != 0; bits &= bits - 1)
        visit(word * 64 + static_cast<std::uint32_t>(std::countr_zero(bits)));
    }
  }

 private:
  std::vector<std::uint64_t> words_;
};

struct WorldChanges {
  void add_changes(const WorldChanges& other) {
    moved_objects.insert_indexes(other.moved_objects);
    changed_objects.insert_indexes(other.changed_objects);
    placements.insert_indexes(other.placements);
    doors.insert_indexes(other.doors);
    tiles.insert_indexes(other.tiles);
    has_tile_directory |= other.has_tile_directory;
    has_groups |= other.has_groups;
    has_former_links |= other.has_former_links;
  }

  IndexSet moved_objects;  // Only their pose, tick, posture, move sequence and partition.
  IndexSet changed_objects;
  IndexSet placements;  // By ObjectIndex.
  IndexSet doors;       // The changed objects that are or were doors.
  IndexSet tiles;
  bool has_tile_directory = false;
  bool has_groups = false;
  bool has_former_links = false;
};

}  // namespace nimbara::gateway
