#include "log/directory/key_directory.h"

#include "authority/state/cut_verification.h"
#include "protocol/codec/accounts.h"
#include "protocol/codec/districts.h"

namespace nimbara::shard {
namespace {

// Bounds the memory while shard 0 is down.
constexpr std::size_t max_waiting_request_count = 65'536;
// Outlasts the longest timeout of a node, whose repetition renews the request.
constexpr Duration request_lifetime = 10s;

}  // namespace

void KeyDirectory::handle_request(const Requester& requester, const proto::KeyRequest& request) {
  const RequestKey request_key{request.key(), request.claim()};
  if (request.key().empty() || request.key().size() > get_max_key_byte_count(request.key())) {
    return send_answer(requester, request_key, ObjectId{});
  }
  if (is_directory() && is_decided(request.claim()))
    return send_answer(requester, request_key, authority_.find_key_owner(request.key()));
  keep_request(requester, request_key);
  if (!is_directory()) send_request(request_key);
}

void KeyDirectory::restart_destination(ShardId shard) {
  if (shard != directory_shard) return;
  for (const auto& [request, waiting] : waiting_requests_) send_request(request);
}

bool KeyDirectory::is_directory() const {
  return ShardId{authority_.get_metadata().definition->shard()} == directory_shard;
}

void KeyDirectory::keep_request(const Requester& requester, const RequestKey& request) {
  if (waiting_requests_.size() == max_waiting_request_count) waiting_requests_.clear();
  WaitingRequest& waiting = waiting_requests_[request];
  waiting.requesters.insert(requester);
  waiting.expiry_world_time_us = proposer_.get_world_time_us() + to_microseconds(request_lifetime);
}

void KeyDirectory::send_request(const RequestKey& request) {
  proto::ShardMessage message;
  message.mutable_key_request()->set_key(request.first);
  message.mutable_key_request()->set_claim(request.second);
  links_.send(directory_shard, std::move(message));
}

// Before a claim is decided, the key's owner says nothing about its outcome.
bool KeyDirectory::is_decided(std::uint64_t claim) {
  return claim == 0 || (authority_.get_metadata().transfers.open_key_claims.contains(claim) &&
                        !is_contested(claim));
}

void KeyDirectory::answer_decided_claims() {
  for (auto entry = waiting_requests_.begin(); entry != waiting_requests_.end();) {
    const auto& [request, waiting] = *entry;
    if (!is_decided(request.second)) {
      ++entry;
      continue;
    }
    for (const Requester& requester : waiting.requesters)
      send_answer(requester, request, authority_.find_key_owner(request.first));
    entry = waiting_requests_.erase(entry);
  }
}

// Many claims may wait for a shard that is down.
bool KeyDirectory::is_contested(std::uint64_t claim) {
  const auto& claims = authority_.get_metadata().transfers.contested_key_claims;
  // Claims are appended once, so every change alters the count or the last claim.
  const std::uint64_t last_claim = claims.empty() ? 0 : claims.back().claim();
  if (std::exchange(last_contested_claim_, last_claim) != last_claim ||
      contested_claims_.size() != claims.size()) {
    contested_claims_.clear();
    for (const proto::KeyClaimNotice& notice : claims) contested_claims_.insert(notice.claim());
  }
  return contested_claims_.contains(claim);
}

void KeyDirectory::handle_answer(const proto::KeyAnswer& answer) {
  const RequestKey request{answer.request().key(), answer.request().claim()};
  if (answer.request().claim() == 0 || is_observed(answer)) return relay_answer(answer);
  if (!waiting_requests_.contains(request) ||
      !unobserved_answers_.try_emplace(request, answer).second ||
      LogIndex{answer.index()} <= proposed_index_) {
    return;
  }
  proposed_index_ = LogIndex{answer.index()};
  proposer_.propose(make_observation(directory_shard, proposed_index_));
}

void KeyDirectory::handle_applied(const proto::Record& record) {
  const ShardMetadata& metadata = authority_.get_metadata();
  if (metadata.world_time_us >= expiry_check_world_time_us_) {
    expiry_check_world_time_us_ = metadata.world_time_us + to_microseconds(request_lifetime);
    std::erase_if(waiting_requests_, [&](const auto& entry) {
      return entry.second.expiry_world_time_us <= metadata.world_time_us;
    });
  }
  // A batch that opens as many claims as it closes leaves the answer to a later record or timeout.
  const std::size_t claim_count = metadata.transfers.open_key_claims.size();
  const bool may_decide_claims = std::exchange(open_claim_count_, claim_count) != claim_count ||
                                 record.has_decide_key_claims() || record.has_import_entries();
  if (is_directory() && may_decide_claims) answer_decided_claims();
  if (!record.has_observe_shard()) return;
  for (const auto& [request, answer] : unobserved_answers_) {
    if (is_observed(answer)) relay_answer(answer);
  }
  std::erase_if(unobserved_answers_, [&](const auto& entry) { return is_observed(entry.second); });
}

bool KeyDirectory::is_observed(const proto::KeyAnswer& answer) const {
  return answer.index() <=
         authority_.get_metadata().transfers.get_sequences(directory_shard).observed_index();
}

void KeyDirectory::relay_answer(const proto::KeyAnswer& answer) {
  const auto entry = waiting_requests_.extract({answer.request().key(), answer.request().claim()});
  if (!entry) return;
  for (const Requester& requester : entry.mapped().requesters) {
    send_answer(requester, entry.key(), ObjectId{answer.owner()});
  }
}

void KeyDirectory::send_answer(const Requester& requester, const RequestKey& request,
                               ObjectId owner) {
  if (requester.shard) {
    proto::ShardMessage message;
    proto::KeyAnswer& answer = *message.mutable_key_answer();
    answer.mutable_request()->set_key(request.first);
    answer.mutable_request()->set_claim(request.second);
    answer.set_owner(to_number(owner));
    answer.set_index(to_number(get_last_served_index(authority_.get_metadata())));
    return links_.send_answer(requester.connection, *requester.shard, std::move(message));
  }
  proto::FromReplica message;
  message.mutable_key_reply()->set_key(request.first);
  message.mutable_key_reply()->set_object(to_number(owner));
  message.mutable_key_reply()->set_claim(request.second);
  peers_.send(requester.connection, message);
}

}  // namespace nimbara::shard
