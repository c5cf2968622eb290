#include "simulation/scripts/party_index.h"

namespace nimbara::simulation {

void PartyIndex::add_pin(std::uint64_t job_number, PartyPin& pin) {
  for (const ObjectId party : pin.parties) pins_[{party, job_number}] = &pin;
}

void PartyIndex::remove_pin(std::uint64_t job_number, const PartyPin& pin) {
  for (const ObjectId party : pin.parties) {
    pins_.erase({party, job_number});
    expiry_times_.erase({party, job_number});
  }
}

void PartyIndex::reserve_parties(std::uint64_t job_number, const PartyPin& pin,
                                 Instant expiry_time) {
  for (const ObjectId party : pin.parties) expiry_times_[{party, job_number}] = expiry_time;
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

bool PartyIndex::is_reserved(std::span<const ObjectId> roots, std::uint64_t job_number,
                             Instant now) {
  for (const ObjectId root : roots) {
    for (auto entry = expiry_times_.lower_bound({root, 0});
         entry != expiry_times_.end() && entry->first < Key{root, job_number};
         entry = expiry_times_.erase(entry)) {
      if (now < entry->second) return true;
    }
  }
  return false;
}

}  // namespace nimbara::simulation
