// The states that one client has of the elements of one block, from which its next rows start.
#pragma once

#include <span>
#include <vector>

#include "gateway/mirror/object_block.h"

namespace nimbara::gateway {

// No state of a client stays in the cache from one round to the next, so a frame starts its loads
// together. Unless this function is inlined, GCC drops the call.
template <typename Range>
[[gnu::always_inline]] inline void prefetch_range(const Range& range) {
  constexpr std::size_t cache_line_byte_count = 64;
  const std::span bytes = std::as_bytes(std::span(range));
  for (std::size_t offset = 0; offset < bytes.size(); offset += cache_line_byte_count) {
    __builtin_prefetch(&bytes[offset]);
  }
}

// A shared snapshot, and the client's own copies of the elements that were sent or moved later.
class SentStates {
 public:
  [[nodiscard]] const BlockSnapshot& get_snapshot() const { return snapshot_; }
  // Returns the elements whose state is not that of the snapshot.
  [[nodiscard]] ElementMask get_overridden() const { return overridden_; }
  [[gnu::always_inline]] void prefetch_overrides() const { prefetch_range(overrides_); }

  // The client must have the elements that these two read.
  [[nodiscard]] const RowFields& get_state(std::uint32_t element) const;
  // Calls `visit` with each of `elements` and its state.
  template <typename Visitor>
  void visit_states(ElementMask elements, Visitor visit) const {
    const RowFields* next_override = overrides_.data();
    visit_elements(elements | overridden_, [&](std::uint32_t element) {
      const RowFields& state =
          (overridden_ & to_mask(element)) != 0 ? *next_override++ : (*snapshot_)[element];
      if ((elements & to_mask(element)) != 0) visit(element, state);
    });
  }

  void replace_states(const BlockSnapshot& snapshot);
  void override_states(ElementMask elements, const BlockColumn<RowFields>& states);
  void override_state(std::uint32_t element, const RowFields& state);

 private:
  [[nodiscard]] int count_overrides_before(std::uint32_t element) const {
    return std::popcount(overridden_ & (to_mask(element) - 1));
  }

  BlockSnapshot snapshot_;
  ElementMask overridden_ = 0;
  std::vector<RowFields> overrides_;  // One per bit of overridden_, ascending.
};

}  // namespace nimbara::gateway
