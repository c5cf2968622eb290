// The logins that wait for a player slot. Every operation takes logarithmic time.
#pragma once

#include <memory>
#include <string>

#include "core/ids.h"
#include "core/process.h"

namespace nimbara::shard {

// Where the reply to an AccountRequest goes.
struct AccountRequester {
  ConnectionId connection{};
  std::uint64_t request = 0;

  bool operator==(const AccountRequester&) const = default;
};

struct WaitingLogin {
  ObjectId character{};
  std::string account;
  AccountRequester requester;
  bool may_use_reserved_slot = false;
  std::int32_t priority = 0;
  std::uint64_t arrival = 0;
  std::uint64_t spent_ticket = 0;
  Instant expiry_time;
};

// The logins that may use a reserved slot come first. The further order is by descending priority,
// and then by ascending arrival.
class LoginQueue {
 public:
  LoginQueue();
  ~LoginQueue();

  // Replaces the entry of the same character, and returns the new one's position, from 1.
  std::size_t put_login(WaitingLogin login);
  void erase_login(ObjectId character);
  void erase_expired_logins(Instant now);
  // Both require an entry.
  [[nodiscard]] const WaitingLogin& get_first_login() const;
  [[nodiscard]] WaitingLogin take_first_login();

  [[nodiscard]] const WaitingLogin* find_login(ObjectId character) const;
  [[nodiscard]] std::size_t get_length() const;

 private:
  struct Entries;
  std::unique_ptr<Entries> entries_;
};

}  // namespace nimbara::shard
