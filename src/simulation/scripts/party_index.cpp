#include "simulation/scripts/party_index.h"

namespace nimbara::simulation {

void PartyIndex::add_pin(std::uint64_t job_number, PartyPin& pin) {
  for (const ObjectId party : pin.parties) pins_[{party, job_number}] = &pin;
}

void PartyIndex::remove_pin(std::uint64_t job_number, const PartyPin& pin) {
  for (const ObjectId party : pin.parties) pins_.erase({party, job_number});
}

bool PartyIndex::has_pin(std::span<const ObjectId> parties,
                         const std::function<bool(PartyPin&)>& predicate) const {
  for (const ObjectId party : parties) {
    for (auto entry = pins_.lower_bound({party, 0});
         entry != pins_.end() && entry->first.first == party; ++entry) {
      if (predicate(*entry->second)) return true;
    }
  }
  return false;
}

}  // namespace nimbara::simulation
