#include "simulation/writer/key_claim_tracker.h"

#include <algorithm>

#include "script/bindings/saved_state.h"

namespace nimbara::simulation {
namespace {

constexpr RequestPolicy request_policy{
    .credit_count = 256, .initial_timeout = 1s, .max_timeout = 4s};
// Claims take turns, so the work of a step is bounded while shard 0 is down.
constexpr std::size_t max_polled_claim_count = 256;
constexpr int max_absent_poll_count = 200;

}  // namespace

KeyClaimTracker::KeyClaimTracker(const ObjectStore& store, std::uint64_t jitter_seed)
    : store_(store), requests_(request_policy, jitter_seed) {}

void KeyClaimTracker::track_object(const Object& object) {
  for (const proto::KeyClaim& claim : object.data->key_claims()) {
    claims_.try_emplace(claim.id(), Claim{object.id, claim.key()}).first->second.absent_poll_count =
        0;
  }
  if (!object.is_root() && !object.data->server_state().empty() &&
      !script::get_script_state(object).failed_calls().empty()) {
    kept_call_item_ids_.insert(object.id);
  }
}

std::vector<ObjectId> KeyClaimTracker::poll_claims(Outbox& outbox, Instant now) {
  // The claims of absent objects never delay the turn of another.
  const auto has_expired = [&](Claim& claim) {
    return ++claim.absent_poll_count > max_absent_poll_count ||
           claims_.size() > max_polled_claim_count;
  };
  std::vector<ObjectId> roots;
  for (std::size_t count = std::min(claims_.size(), max_polled_claim_count); count > 0; --count) {
    auto entry = claims_.upper_bound(last_polled_id_);
    if (entry == claims_.end()) entry = claims_.begin();
    last_polled_id_ = entry->first;
    const Object* claimant = store_.find(entry->second.claimant);
    if (claimant == nullptr ? has_expired(entry->second)
                            : std::ranges::count(claimant->data->key_claims(), entry->first,
                                                 &proto::KeyClaim::id) == 0) {
      erase_claim(entry->first);
    } else if (entry->second.is_granted.has_value()) {
      if (claimant != nullptr) roots.push_back(store_.get_root(*claimant).id);
    } else {
      requests_.add_request(entry->first);
    }
  }
  send_requests(outbox, now);
  return roots;
}

void KeyClaimTracker::send_requests(Outbox& outbox, Instant now) {
  if (std::exchange(attachment_count_, outbox.get_attachment_count()) !=
      outbox.get_attachment_count())
    requests_.restart_destination();
  for (const auto& request : requests_.take_due_requests(now)) {
    proto::ToReplica message;
    message.mutable_key_request()->set_key(claims_.at(request.key).key);
    message.mutable_key_request()->set_claim(request.key);
    outbox.send_request(message);
    // The decision of a contested claim may wait for a stopped shard, and must not block others.
    if (request.timeout_count > 0) requests_.accept_request(request.key, now);
  }
}

void KeyClaimTracker::erase_claim(std::uint64_t id) {
  claims_.erase(id);
  requests_.remove_request(id);
}

std::optional<ObjectId> KeyClaimTracker::handle_reply(const proto::KeyReply& reply) {
  const auto entry = claims_.find(reply.claim());
  if (entry == claims_.end()) return std::nullopt;
  requests_.remove_request(reply.claim());
  entry->second.is_granted = ObjectId{reply.object()} == entry->second.claimant;
  const Object* claimant = store_.find(entry->second.claimant);
  if (claimant == nullptr) return std::nullopt;
  return store_.get_root(*claimant).id;
}

std::optional<KeyClaimTracker::Claim> KeyClaimTracker::find_claim(ObjectId root) const {
  if (claims_.empty() || !store_.contains(root)) return std::nullopt;
  std::vector<ObjectId> ids = store_.collect_contents(root);
  ids.insert(ids.begin(), root);
  std::optional<Claim> claim;
  for (const ObjectId id : ids) {
    const auto& saved_claims = store_.get(id).data->key_claims();
    const auto entry = saved_claims.empty() ? claims_.end() : claims_.find(saved_claims[0].id());
    if (entry == claims_.end()) continue;
    claim = entry->second;
    if (claim->is_granted.has_value()) break;
  }
  return claim;
}

}  // namespace nimbara::simulation
