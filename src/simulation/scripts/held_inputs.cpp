#include "simulation/scripts/held_inputs.h"

#include <algorithm>

#include "core/check.h"

namespace nimbara::simulation {
namespace {

// Held counters are distinct multiples of it, so jobs that end in order leave each other's valid.
constexpr std::uint32_t counter_spacing = 64;
constexpr std::uint32_t max_gap = 1U << 18U;

}  // namespace

bool HeldInputs::start_run(Instant now) {
  finish_run();
  next_index_ = 0;
  run_time_ = now;
  if (entries_.empty() || now - entries_.front().read_time <= max_age_) return false;
  entries_.clear();
  held_count_ = 0;
  max_age_ *= 2;
  return true;
}

script::HeldValue HeldInputs::read_input(std::uint64_t key,
                                         const std::function<script::HeldValue()>& read,
                                         const std::optional<script::ReadScope>& scope) {
  NIMBARA_CHECK(next_index_ <= entries_.size(), "a finished run reads input {} of {}", next_index_,
                entries_.size());
  if (next_index_ == entries_.size() || entries_[next_index_].key != key) {
    script::HeldValue value = read();
    entries_.resize(next_index_);
    held_count_ = std::min(held_count_, next_index_);
    entries_.push_back({key, std::move(value), run_time_, scope});
  }
  return entries_[next_index_++].value;
}

void HeldInputs::hold_read_inputs() { held_count_ = next_index_; }

std::vector<script::ReadScope> HeldInputs::collect_scopes() const {
  std::vector<script::ReadScope> scopes;
  for (const Entry& entry : entries_) {
    if (entry.scope) scopes.push_back(*entry.scope);
  }
  return scopes;
}

std::uint32_t HeldIds::choose_counter() {
  if (!is_holding_ || (counter_ != 0 && counter_ >= context_.last_counter)) return counter_;
  context_.held_counters.erase(std::exchange(counter_, 0));
  gap_ = std::clamp(4 * gap_, counter_spacing, max_gap);
  std::uint32_t counter = (context_.last_counter + gap_) / counter_spacing * counter_spacing;
  do {
    counter += counter_spacing;
  } while (context_.held_counters.contains(counter));
  if (counter >= max_object_counter - max_gap) return 0;
  context_.held_counters.insert(counter);
  return counter_ = counter;
}

}  // namespace nimbara::simulation
