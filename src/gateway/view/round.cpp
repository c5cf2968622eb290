#include "gateway/view/round.h"

#include <algorithm>

#include "core/check.h"

namespace nimbara::gateway {

void Round::absorb_round(const Round& earlier) {
  NIMBARA_CHECK(type == Type::complete && earlier.type == Type::complete,
                "a round of type {} absorbs one of type {}", to_number(type),
                to_number(earlier.type));
  const auto insert_missing = [](const auto& values, auto& target) {
    for (const auto value : values) {
      if (std::ranges::count(target, value) == 0) target.push_back(value);
    }
  };
  insert_missing(earlier.due_slots, due_slots);
  insert_missing(earlier.resumed_shards, resumed_shards);
  new_slot_count += earlier.new_slot_count;
  is_full |= earlier.is_full || due_slots.size() > max_due_slot_count;
  if (is_full) due_slots.clear();
  first_step_time = earlier.first_step_time;
  has_only_awaited_steps = false;
}

}  // namespace nimbara::gateway
