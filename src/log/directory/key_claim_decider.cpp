#include "log/directory/key_claim_decider.h"

#include "log/districts/query_interval.h"

namespace nimbara::shard {
namespace {

constexpr int max_record_decision_count = 1'024;
// Bounds the share of the leader's time while many claims wait for a shard that is down.
constexpr Duration poll_interval_per_claim = 20us;

}  // namespace

Instant KeyClaimDecider::poll(Instant now) {
  const auto& claims = authority_.get_metadata().transfers.contested_key_claims;
  if (claims.empty()) confirmation_times_.clear();
  if (claims.empty() || is_record_pending_) return Instant::max();
  if (now < next_poll_time_) return next_poll_time_;
  next_poll_time_ = now + min_query_interval + poll_interval_per_claim * std::ssize(claims);

  proto::Record record;
  auto& decisions = *record.mutable_decide_key_claims()->mutable_decisions();
  HashSet<std::uint64_t> waiting_claimants;  // An object's claims are decided in order.
  for (const proto::KeyClaimNotice& claim : claims) {
    if (decisions.size() == max_record_decision_count) break;
    if (waiting_claimants.contains(claim.object())) continue;
    if (std::optional<Decision> decision = try_decide(claim, now)) {
      decisions.Add(*std::move(decision));
    } else {
      waiting_claimants.insert(claim.object());
    }
  }
  is_record_pending_ = !decisions.empty();
  if (is_record_pending_) proposer_.propose(std::move(record));
  return next_poll_time_;
}

std::optional<KeyClaimDecider::Decision> KeyClaimDecider::try_decide(
    const proto::KeyClaimNotice& claim, Instant now) {
  Decision decision;
  decision.set_claim(claim.claim());
  const ObjectId owner = authority_.find_key_owner(claim.key());
  if (owner == ObjectId{} || authority_.get_state().keys.has_key(ObjectId{claim.object()}))
    return decision;
  const auto confirmation = confirmation_times_.find(owner);
  if (confirmation != confirmation_times_.end() && now < confirmation->second) return std::nullopt;
  const auto result = searcher_.poll_search(claim.claim(), owner);
  if (!result ||
      (!result->is_found &&
       confirmation_times_.try_emplace(owner, now + absence_confirmation_delay).second)) {
    return std::nullopt;
  }
  confirmation_times_.erase(owner);
  decision.set_owner(to_number(owner));
  decision.set_is_owner_absent(!result->is_found);
  return decision;
}

}  // namespace nimbara::shard
