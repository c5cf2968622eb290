#include "log/directory/account_registry.h"

#include "core/limits.h"
#include "log/directory/account_characters.h"
#include "protocol/codec/districts.h"

namespace nimbara::shard {

// A console registers in a full city too, since staff need it to free capacity.
void AccountRegistry::handle_request(ConnectionId connection, const proto::AccountRequest& request,
                                     bool is_city_full, Instant now) {
  if (ShardId{authority_.get_metadata().definition->shard()} != directory_shard) {
    return peers_.refuse(connection, "only shard 0 answers an AccountRequest");
  }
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

void AccountRegistry::answer_request(ConnectionId connection, const proto::AccountRequest& request,
                                     std::span<const ObjectId> characters, Instant now) {
  if (request.has_admission() && !characters.empty())
    return slots_.handle_request(connection, request, characters, now);
  peers_.send(connection, make_account_reply(request.account(), request.request(), characters));
}

}  // namespace nimbara::shard
