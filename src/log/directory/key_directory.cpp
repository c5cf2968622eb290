#include "log/directory/key_directory.h"

#include "authority/state/cut_verification.h"
#include "protocol/codec/accounts.h"
#include "protocol/codec/districts.h"

namespace nimbara::shard {
namespace {

// Bounds the memory while shard 0 is down.
constexpr std::size_t max_relayed_request_count = 65'536;

}  // namespace

void KeyDirectory::handle_request(const Requester& requester, const proto::KeyRequest& request) {
  const RequestKey request_key{request.key(), request.claim()};
  if (request.key().empty() || request.key().size() > get_max_key_byte_count(request.key())) {
    return send_answer(requester, request_key, ObjectId{});
  }
  if (ShardId{authority_.get_metadata().definition->shard()} != directory_shard) {
    if (requesters_.size() == max_relayed_request_count) requesters_.clear();
    requesters_[request_key].insert(requester);
    proto::ShardMessage message;
    *message.mutable_key_request() = request;
    return links_.send(directory_shard, std::move(message));
  }
  const TransferState& transfers = authority_.get_metadata().transfers;
  // Before the claim is decided, the key's owner says nothing about its outcome.
  if (request.claim() == 0 ||
      (transfers.open_key_claims.contains(request.claim()) && !is_contested(request.claim()))) {
    send_answer(requester, request_key, authority_.find_key_owner(request.key()));
  }
}

// Nodes repeat their requests in every step, and many claims may wait for a shard that is down.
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
  if (!requesters_.contains(request) || !unobserved_answers_.try_emplace(request, answer).second ||
      LogIndex{answer.index()} <= proposed_index_) {
    return;
  }
  proposed_index_ = LogIndex{answer.index()};
  proposer_.propose(make_observation(directory_shard, proposed_index_));
}

void KeyDirectory::handle_applied(const proto::Record& record) {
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
  const auto entry = requesters_.extract({answer.request().key(), answer.request().claim()});
  if (!entry) return;
  for (const Requester& requester : entry.mapped()) {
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
