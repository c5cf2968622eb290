#include "log/directory/account_registry.h"

#include "core/limits.h"
#include "protocol/codec/accounts.h"
#include "protocol/codec/districts.h"

namespace nimbara::shard {

// A console registers in a full city too, since staff need it to free capacity.
void AccountRegistry::handle_request(ConnectionId connection, const std::string& account,
                                     bool is_city_full) {
  if (ShardId{authority_.get_metadata().definition->shard()} != directory_shard) {
    return peers_.refuse(connection, "only shard 0 answers an AccountRequest");
  }
  const std::string key = std::string{account_key_prefix} + account;
  const ObjectId character = authority_.find_key_owner(key);
  if (character != ObjectId{} || account.empty() || key.size() > max_unique_key_byte_count ||
      (is_city_full && !account.starts_with(console_account_prefix))) {
    send_reply(connection, account, character);
    return;
  }
  std::set<ConnectionId>& connections = requesters_[key];
  if (connections.empty()) {
    proto::Record record;
    record.mutable_claim_key()->set_key(key);
    proposer_.propose(std::move(record));
  }
  connections.insert(connection);
}

void AccountRegistry::handle_applied(const proto::Record& record) {
  if (!record.has_claim_key()) return;
  const std::string& key = record.claim_key().key();
  if (const auto entry = requesters_.extract(key)) {
    for (const ConnectionId connection : entry.mapped()) {
      send_reply(connection, key.substr(account_key_prefix.size()), authority_.find_key_owner(key));
    }
  }
}

void AccountRegistry::send_reply(ConnectionId connection, const std::string& account,
                                 ObjectId character) {
  proto::FromReplica message;
  message.mutable_account_reply()->set_account(account);
  message.mutable_account_reply()->set_character(to_number(character));
  peers_.send(connection, message);
}

}  // namespace nimbara::shard
