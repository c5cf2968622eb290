#include "log/directory/account_registry.h"

#include "core/limits.h"
#include "log/directory/account_characters.h"
#include "protocol/codec/districts.h"

namespace nimbara::shard {
namespace {

// A healthy gateway has several contacts in this time.
constexpr Duration max_contact_gap = 1s;
constexpr Duration backlog_duration = 250ms;

}  // namespace

// A console registers in a full city too, since staff need it to free capacity.
void AccountRegistry::handle_request(ConnectionId connection, const proto::AccountRequest& request,
                                     bool is_city_full, Instant now) {
  if (ShardId{authority_.get_metadata().definition->shard()} != directory_shard) {
    return peers_.refuse(connection, "only shard 0 answers an AccountRequest");
  }
  // Its client may have left long ago, and used its position in the queue or been erased since.
  // Otherwise the gateway repeats the request.
  if (!request.has_listing() && may_be_delayed(connection, now)) return;
  const std::string& account = request.account();
  const std::vector<ObjectId> characters = list_characters(authority_, account);
  const std::uint32_t number = request.has_creation() ? request.creation().number() : 1;
  const std::string key = make_account_key(account, number);
  if (request.has_listing() || number != characters.size() + 1)
    return answer_request(connection, request, characters, now);
  if (number > max_character_number || account.empty() || key.size() > max_unique_key_byte_count ||
      (is_city_full && !account.starts_with(console_account_prefix))) {
    return answer_request(connection, request, {}, now);
  }
  Requests& requests = waiting_requests_[key];
  if (requests.empty()) {
    proto::Record record;
    record.mutable_claim_key()->set_key(key);
    record.mutable_claim_key()->set_public_state(request.creation().public_state());
    record.mutable_claim_key()->set_controller_state(request.creation().controller_state());
    proposer_.propose(std::move(record));
  }
  requests[{connection, request.request()}] = request;
}

void AccountRegistry::handle_applied(const proto::ClaimKey& claim, Instant now) {
  const auto entry = waiting_requests_.extract(claim.key());
  if (!entry) return;
  for (const auto& [requester, request] : entry.mapped())
    answer_request(requester.first, request, list_characters(authority_, request.account()), now);
}

void AccountRegistry::record_contact(ConnectionId connection, Instant now) {
  Gateway& gateway = gateways_.try_emplace(connection, Gateway{now, now}).first->second;
  if (now - std::exchange(gateway.contact_time, now) > max_contact_gap)
    gateway.backlog_end_time = now + backlog_duration;
}

bool AccountRegistry::may_be_delayed(ConnectionId connection, Instant now) const {
  const auto entry = gateways_.find(connection);
  return entry != gateways_.end() && (now - entry->second.contact_time > max_contact_gap ||
                                      now < entry->second.backlog_end_time);
}

void AccountRegistry::answer_request(ConnectionId connection, const proto::AccountRequest& request,
                                     std::span<const ObjectId> characters, Instant now) {
  if (request.has_admission() && !characters.empty())
    return slots_.handle_request(connection, request, characters, now);
  peers_.send(connection, make_account_reply(request.account(), request.request(), characters));
}

}  // namespace nimbara::shard
