// Asks the key directory for the outcomes of the claims that a partition's objects carry, and
// finds the items that keep the on_key_claim call of an earlier outcome.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <utility>

#include "core/request_tracker.h"
#include "objects/object_store.h"
#include "simulation/writer/outbox.h"

namespace nimbara::simulation {

// The claims are saved in their objects, so this is only an index and a cache. It keeps a claim
// while its object is lent or away, so that a claimant which stays for less than a round trip gets
// its outcome.
class KeyClaimTracker {
 public:
  struct Claim {
    ObjectId claimant{};
    std::string key;
    std::optional<bool> is_granted;  // Absent until the directory has answered.
    int absent_poll_count = 0;       // Since the store last had the claimant.
  };

  KeyClaimTracker(const ObjectStore& store, std::uint64_t jitter_seed);

  // Call it for each adopted or changed object.
  void track_object(const Object& object);
  // Call it once per step. Returns roots for which find_claim has an outcome.
  [[nodiscard]] std::vector<ObjectId> poll_claims(Outbox& outbox, Instant now);
  // Returns the root of the claimant, if the reply is the outcome of a tracked claim.
  [[nodiscard]] std::optional<ObjectId> handle_reply(const proto::KeyReply& reply);
  // Call it after the transaction that has finished the claim, whose object may become dormant.
  void erase_claim(std::uint64_t id);
  // Returns the oldest claim of `root` or of one of its contents, preferring one with an outcome.
  [[nodiscard]] std::optional<Claim> find_claim(ObjectId root) const;
  // Returns those that track_object has found since the last call.
  [[nodiscard]] std::set<ObjectId> take_items_with_kept_calls() {
    return std::exchange(kept_call_item_ids_, {});
  }

 private:
  void send_requests(Outbox& outbox, Instant now);

  const ObjectStore& store_;
  std::map<std::uint64_t, Claim> claims_;   // By KeyClaim.id.
  RequestTracker<std::uint64_t> requests_;  // For the claims without an outcome.
  std::uint64_t attachment_count_ = 0;      // That of the outbox, at the latest poll.
  std::uint64_t last_polled_id_ = 0;
  std::set<ObjectId> kept_call_item_ids_;
};

}  // namespace nimbara::simulation
