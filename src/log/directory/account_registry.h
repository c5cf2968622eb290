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

 private:
  // By connection and AccountRequest.request.
  using Requests = std::map<std::pair<ConnectionId, std::uint64_t>, proto::AccountRequest>;

  void answer_request(ConnectionId connection, const proto::AccountRequest& request,
                      std::span<const ObjectId> characters, Instant now);

  const Authority& authority_;
  PeerTable& peers_;
  RecordProposer& proposer_;
  SlotAllocator& slots_;
  std::map<std::string, Requests> waiting_requests_;  // By the key of a claim in flight.
};

}  // namespace nimbara::shard
