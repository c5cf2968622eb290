// A set of object indexes that a loop visits in memory order.
#pragma once

#include <bit>
#include <vector>

#include "objects/id_index.h"

namespace nimbara::simulation {

class IndexSet {
 public:
  [[nodiscard]] bool is_empty() const { return nonzero_word_count_ == 0; }
  void insert_index(ObjectIndex index) {
    if (index / word_bit_count >= words_.size()) words_.resize(index / word_bit_count + 1);
    std::uint64_t& word = words_[index / word_bit_count];
    if (word == 0) ++nonzero_word_count_;
    word |= get_mask(index);
  }
  void erase_index(ObjectIndex index) {
    if (index / word_bit_count >= words_.size()) return;
    std::uint64_t& word = words_[index / word_bit_count];
    if (word == get_mask(index)) --nonzero_word_count_;
    word &= ~get_mask(index);
  }
  // `visit` may erase its own index.
  template <typename Visit>
  void visit_indexes(const Visit& visit) const {
    for (ObjectIndex position = 0; position < words_.size(); ++position) {
      for (std::uint64_t word = words_[position]; word != 0; word &= word - 1) {
        visit(position * word_bit_count + std::countr_zero(word));
      }
    }
  }

 private:
  static constexpr ObjectIndex word_bit_count = 64;

  [[nodiscard]] static std::uint64_t get_mask(ObjectIndex index) {
    return std::uint64_t{1} << index % word_bit_count;
  }

  std::vector<std::uint64_t> words_;
  std::size_t nonzero_word_count_ = 0;
};

}  // namespace nimbara::simulation
