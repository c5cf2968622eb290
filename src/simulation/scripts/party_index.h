// The waiting jobs of one partition, by the roots that they have read or asked for.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "simulation/scripts/reservation_table.h"

namespace nimbara::simulation {

class PartyIndex {
 public:
  // `job_number` orders jobs by age. Remove a pin before its parties change.
  void add_pin(std::uint64_t job_number, PartyPin& pin);
  void remove_pin(std::uint64_t job_number, const PartyPin& pin);

  // Returns whether `predicate` holds for a pin with one of `parties`. It may get a pin repeatedly.
  [[nodiscard]] bool has_pin(std::span<const ObjectId> parties,
                             const std::function<bool(PartyPin&)>& predicate) const;
  [[nodiscard]] ReservationTable& get_reservations() { return reservations_; }

 private:
  using Key = std::pair<ObjectId, std::uint64_t>;  // A party and a job number.

  std::map<Key, PartyPin*> pins_;
  ReservationTable reservations_;
};

}  // namespace nimbara::simulation
