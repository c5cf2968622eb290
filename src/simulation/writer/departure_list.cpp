#include "simulation/writer/departure_list.h"

namespace nimbara::simulation {
namespace {

// Longer than a node stays with a leader whose feed is silent.
constexpr Duration retention_time = 5s;

}  // namespace

void DepartureList::handle_batch(Sequence sequence, Sequence saved_sequence, Instant now) {
  for (Entry& entry : entries_) entry.sequence = entry.sequence.value_or(sequence);
  handle_saved(saved_sequence, now);
  while (!entries_.empty() && now - entries_.front().save_time.value_or(now) > retention_time)
    entries_.pop_front();
}

void DepartureList::handle_saved(Sequence saved_sequence, Instant now) {
  for (Entry& entry : entries_) {
    if (!entry.save_time && entry.sequence && *entry.sequence <= saved_sequence)
      entry.save_time = now;
  }
}

}  // namespace nimbara::simulation
