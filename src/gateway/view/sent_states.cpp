#include "gateway/view/sent_states.h"

namespace nimbara::gateway {

const RowFields& SentStates::get_state(std::uint32_t element) const {
  return (overridden_ & to_mask(element)) != 0 ? overrides_[count_overrides_before(element)]
                                               : (*snapshot_)[element];
}

// Frees the overrides: otherwise every block that a client has ever been near would keep memory.
void SentStates::replace_states(const BlockSnapshot& snapshot) {
  snapshot_ = snapshot;
  overridden_ = 0;
  overrides_ = std::vector<RowFields>();
}

void SentStates::override_states(ElementMask elements, const BlockColumn<RowFields>& states) {
  if ((elements & ~overridden_) != 0) overrides_.reserve(std::popcount(elements | overridden_));
  auto position = overrides_.begin();
  visit_elements(elements | overridden_, [&](std::uint32_t element) {
    if ((overridden_ & to_mask(element)) == 0) {
      position = overrides_.insert(position, states[element]);
    } else if ((elements & to_mask(element)) != 0) {
      *position = states[element];
    }
    ++position;
  });
  overridden_ |= elements;
}

void SentStates::override_state(std::uint32_t element, const RowFields& state) {
  const auto position = overrides_.begin() + count_overrides_before(element);
  if ((overridden_ & to_mask(element)) == 0) {
    overrides_.insert(position, state);
  } else {
    *position = state;
  }
  overridden_ |= to_mask(element);
}

}  // namespace nimbara::gateway
