// Answers the AccountRequests of gateways from the users' rows: logins, registrations, and the
// creation and deletion of characters. It also decides the erasures of consoles. A request waits
// here until it has an answer, so its sender need not repeat it.
#pragma once

#include <map>
#include <string>

#include "log/directory/user_directory.h"

namespace nimbara::shard {

class AccountRegistry {
 public:
  AccountRegistry(const Authority& authority, PeerTable& peers, UserDirectory& users,
                  SlotAllocator& slots)
      : authority_(authority), peers_(peers), users_(users), slots_(slots) {}

  void handle_request(ConnectionId connection, const proto::AccountRequest& request,
                      bool is_city_full, Instant now);
  // Call it for every record, after UserDirectory::handle_applied.
  void handle_applied(const proto::Record& record, bool is_city_full, Instant now);
  [[nodiscard]] Instant poll(Instant now);
  // Call it for each probe and feed receipt of a gateway.
  void record_contact(ConnectionId connection, Instant now);
  void handle_disconnect(ConnectionId connection) { gateways_.erase(connection); }

 private:
  struct WaitingRequest {
    proto::AccountRequest request;
    Instant receive_time;
    bool was_delayed = false;   // Before receive_time.
    bool is_announced = false;  // A reply with is_pending has returned the sender's credit.
  };
  // By connection and AccountRequest.request.
  using Requests = std::map<std::pair<ConnectionId, std::uint64_t>, WaitingRequest>;

  struct Gateway {
    Instant contact_time;
    Instant backlog_end_time;  // Earlier messages may have waited during a silence.
    LogIndex silence_index{};  // A request that knows a higher index has followed that silence.
  };
  // One evaluation of a request.
  struct Attempt {
    ConnectionId connection{};
    const proto::AccountRequest& request;
    bool is_stale = false;  // Its client may have left, so it must have no effect.
    bool is_city_full = false;
    Instant now;
  };

  [[nodiscard]] bool may_be_delayed(ConnectionId connection, const proto::AccountRequest& request,
                                    Instant now) const;
  // Removes those that it answers.
  void answer_requests(Requests& requests, bool is_city_full, Instant now);
  void send_pending_reply(ConnectionId connection, WaitingRequest& waiting);
  // These return false if the request must wait for a change of the account.
  [[nodiscard]] bool answer_request(const Attempt& attempt);
  [[nodiscard]] bool create_character(const Attempt& attempt, const AccountState& state,
                                      proto::AccountReply& reply);
  [[nodiscard]] bool delete_character(const Attempt& attempt, proto::UserRow row,
                                      proto::AccountReply& reply);
  [[nodiscard]] bool erase_user(const proto::AccountRequest& request, proto::UserRow row,
                                proto::AccountReply& reply);
  [[nodiscard]] bool admit_login(const Attempt& attempt, const AccountState& state,
                                 proto::AccountReply& reply);
  // The gateway derives the reason from the row.
  [[nodiscard]] bool is_denied(const proto::AccountRequest& request, const proto::UserRow& row);
  void propose_row(const std::string& account, const proto::UserRow& row);

  const Authority& authority_;
  PeerTable& peers_;
  UserDirectory& users_;
  SlotAllocator& slots_;
  std::map<ConnectionId, Gateway> gateways_;
  std::map<std::string, Requests> waiting_requests_;  // By account.
  Instant sweep_time_;
  // No user has been erased after this index. It starts at the beginning of the leadership.
  LogIndex erasure_index_ = authority_.get_metadata().index;
  std::optional<std::uint64_t> parsed_definition_version_;
  bool is_allowlist_required_ = false;
};

}  // namespace nimbara::shard
