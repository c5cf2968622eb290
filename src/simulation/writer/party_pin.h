// Keeps the parties of a waiting action or handler in its partition, by wound-wait: it yields only
// to an older request, so the oldest one always gets all of its parties.
#pragma once

#include <algorithm>
#include <set>
#include <span>
#include <vector>

#include "simulation/writer/partition_writer.h"

namespace nimbara::simulation {

struct PartyPin {
  static constexpr Duration first_duration = 1s;

  ObjectId root{};            // The waiting root.
  std::int64_t priority = 0;  // As in TargetRequest.
  std::vector<ObjectId> parties;
  Instant expiry_time;
  // The roots of which it can use only a stopped loan. It recalls any other loan of them.
  std::set<ObjectId> stopped_root_ids;
  // From the latest progress, so that a party in an unreachable shard does not block the others.
  Duration duration = first_duration;
  Duration max_duration = 32s;
  // While its query waits for on_create handlers, they may take and change its parties.
  bool awaits_creations = false;
  mutable bool has_yielded_to_creation = false;

  [[nodiscard]] bool yield_to_creation() const {
    has_yielded_to_creation |= awaits_creations;
    return awaits_creations;
  }

  // Progress after the expiry doubles the duration, so it gathers its parties on slow links too.
  void record_progress(Instant now) {
    if (expiry_time != Instant{} && now >= expiry_time)
      duration = std::min(2 * duration, max_duration);
    expiry_time = now + duration;
  }
  // For the time in which `root` is locked, and can't ask for its parties.
  void postpone_expiry(Instant now) {
    if (now < expiry_time) record_progress(now);
  }
  [[nodiscard]] bool has_party(std::span<const ObjectId> members) const {
    return std::ranges::find_first_of(members, parties) != members.end();
  }
  [[nodiscard]] bool is_loan_unusable(const LoanTable& loans, ObjectId party) const {
    return stopped_root_ids.contains(party) && loans.has_stale_pose(party);
  }
  // Without an order, returns whether it needs a member. A locked root keeps nothing, so that
  // nothing that unlocks it can wait for it.
  [[nodiscard]] bool is_pinning(const PartitionWriter& writer, std::span<const ObjectId> members,
                                const proto::HandoffOrder* order, Instant now) const {
    const bool must_yield =
        order != nullptr &&
        (ObjectId{order->actor()} == root ||
         std::pair{order->priority(), ObjectId{order->actor()}} < std::pair{priority, root});
    if (now >= expiry_time || must_yield || !has_party(members)) return false;
    if (order != nullptr && order->has_creation_wait() && yield_to_creation()) return false;
    const Object* object = writer.get_store().find(root);
    return object != nullptr && !writer.is_locked(*object);
  }
};

}  // namespace nimbara::simulation
