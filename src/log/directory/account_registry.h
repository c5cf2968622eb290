// Finds the character of an account, and registers one at the account's first login.
#pragma once

#include <map>
#include <set>
#include <string>

#include "authority/apply/authority.h"
#include "log/peers/peer_table.h"
#include "log/pipeline/record_proposer.h"

namespace nimbara::shard {

inline constexpr std::string_view account_key_prefix = "account:";

class AccountRegistry {
 public:
  AccountRegistry(const Authority& authority, PeerTable& peers, RecordProposer& proposer)
      : authority_(authority), peers_(peers), proposer_(proposer) {}

  void handle_request(ConnectionId connection, const std::string& account, bool is_city_full);
  void handle_applied(const proto::Record& record);

 private:
  void send_reply(ConnectionId connection, const std::string& account, ObjectId character);

  const Authority& authority_;
  PeerTable& peers_;
  RecordProposer& proposer_;
  std::map<std::string, std::set<ConnectionId>> requesters_;  // By the key of a claim in flight.
};

}  // namespace nimbara::shard
