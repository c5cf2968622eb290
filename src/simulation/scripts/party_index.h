// The waiting jobs of one partition, by the roots that they have read or asked for.
//
// A job whose answer another transaction has outdated reserves its parties. Younger writers of a
// reserved root wait, so the oldest job always ends. A reservation lasts only briefly after each
// request, so a shard that is down delays no writer for long.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "simulation/writer/party_pin.h"

namespace nimbara::simulation {

class PartyIndex {
 public:
  // `job_number` orders jobs by age. Remove a pin before its parties change.
  void add_pin(std::uint64_t job_number, PartyPin& pin);
  void remove_pin(std::uint64_t job_number, const PartyPin& pin);
  // It ends with remove_pin at the latest.
  void reserve_parties(std::uint64_t job_number, const PartyPin& pin, Instant expiry_time);

  // Returns whether `predicate` holds for a pin with one of `parties`. It may get a pin repeatedly.
  [[nodiscard]] bool has_pin(std::span<const ObjectId> parties,
                             const std::function<bool(PartyPin&)>& predicate) const;
  // Returns whether a job with a lower number than `job_number` has reserved one of `roots`.
  [[nodiscard]] bool is_reserved(std::span<const ObjectId> roots, std::uint64_t job_number,
                                 Instant now);
  [[nodiscard]] bool has_reservations() const { return !expiry_times_.empty(); }

 private:
  using Key = std::pair<ObjectId, std::uint64_t>;  // A party and a job number.

  std::map<Key, PartyPin*> pins_;
  std::map<Key, Instant> expiry_times_;  // Those of the reservations.
};

}  // namespace nimbara::simulation
