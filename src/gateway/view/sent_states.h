// The states that one client has of the elements of one block, from which its next rows start.
#pragma once

#include <vector>

#include "gateway/mirror/object_block.h"

namespace nimbara::gateway {

// A shared snapshot, and the client's own copies of the elements that were sent or moved later.
class SentStates {
 public:
  [[nodiscard]] const BlockSnapshot& get_snapshot() const { return snapshot_; }
  // Returns the elements whose state is not that of the snapshot.
  [[nodiscard]] ElementMask get_overridden() const { return overridden_; }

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
