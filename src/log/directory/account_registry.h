// Finds the characters of an account, and registers new ones.
#pragma once

#include <map>
#include <string>

#include "log/directory/slot_allocator.h"

namespace nimbara::shard {

class AccountRegistry {
 public:
  AccountRegistry(const Authority& authority, PeerTable& peers, RecordProposer& proposer,
                  SlotAllocator& slots)
      : authority_(authority), peers_(peers), proposer_(proposer), slots_(slots) {}

  void handle_request(ConnectionId connection, const proto::AccountRequest& request,
                      bool is_city_full, Instant now);
  void handle_applied(const proto::ClaimKey& claim, Instant now);
  // Call it for each probe and feed receipt of a gateway.
  void record_contact(ConnectionId connection, Instant now);
  void handle_disconnect(ConnectionId connection) { gateways_.erase(connection); }

 private:
  // By connection and AccountRequest.request.
  using Requests = std::map<std::pair<ConnectionId, std::uint64_t>, proto::AccountRequest>;

  struct Gateway {
    Instant contact_time;
    Instant backlog_end_time;  // Earlier messages may have waited during a silence.
  };

  [[nodiscard]] bool may_be_delayed(ConnectionId connection, Instant now) const;
  void answer_request(ConnectionId connection, const proto::AccountRequest& request,
                      std::span<const ObjectId> characters, Instant now);

  const Authority& authority_;
  PeerTable& peers_;
  RecordProposer& proposer_;
  SlotAllocator& slots_;
  std::map<ConnectionId, Gateway> gateways_;
  std::map<std::string, Requests> waiting_requests_;  // By the key of a claim in flight.
};

}  // namespace nimbara::shard
