// Sends the logouts of sessions that have ended, and again if a failover may have dropped them.
#pragma once

#include <functional>
#include <map>

#include "gateway/connection/account_request_sender.h"
#include "gateway/connection/installed_definition.h"
#include "gateway/proxy/world_proxy.h"
#include "gateway/view/subscriptions.h"

namespace nimbara::gateway {

class PendingLogouts {
 public:
  // Returns the nonce that a login has in `character`, or else the one that it would get.
  using NonceFunction = std::function<std::uint64_t(const Object& character)>;

  PendingLogouts(Environment& environment, LinkProxy& links, WorldProxy& world,
                 const InstalledDefinition& definition, AccountRequestSender& accounts);

  void add_logout(ObjectId character, std::uint64_t login_epoch, Instant now);
  // Sends the cancellation of the login with `nonce`, which has yet to apply to
  // `character`.
  void add_cancellation(const Object& character, std::uint64_t nonce, Instant now);
  // Asks shard 0 for the account's characters, for the closed `connection`. It then
  // cancels the login of `requested_character` if that is among them, or of the default one for 0.
  void start_lookup(ConnectionId connection, std::string account, ObjectId requested_character,
                    NonceFunction get_nonce, Instant now);
  void handle_account_reply(const proto::AccountReply& reply);
  // Call it periodically. It forgets each logout whose login has ended or whose deadline has
  // passed.
  void check_logouts(Instant now);
  // The inputs in flight to `shard` may be lost.
  void restart_destination(ShardId shard, Instant now);

 private:
  struct Logout {
    explicit Logout(WorldProxy& world) : topic(world.get_topics()) {}

    TopicSet topic;  // Keeps the character in the mirror.
    std::uint64_t login_epoch = 0;
    Instant deadline;
  };

  struct Lookup {
    explicit Lookup(WorldProxy& world) : topic(world.get_topics()) {}

    TopicSet topic;
    std::string account;
    ObjectId requested_character{};
    ObjectId character{};  // 0 until shard 0 has answered.
    NonceFunction get_nonce;
    Instant deadline;
  };

  using Key = std::pair<ObjectId, std::uint64_t>;  // The character and Logout.cancelled_nonce.

  void insert_logout(Key key, std::uint64_t login_epoch, Instant now);
  // Returns false once the lookup has ended.
  bool advance_lookup(std::uint64_t requester, Lookup& lookup, Instant now);
  [[nodiscard]] bool has_ended(Key key, const Logout& logout, Instant now) const;
  void send_due_logouts(Instant now);

  LinkProxy& links_;
  WorldProxy& world_;
  const InstalledDefinition& definition_;
  AccountRequestSender& accounts_;
  std::map<Key, Logout> logouts_;
  RequestTracker<Key> tracker_;              // The logouts whose characters are in the mirror.
  std::map<std::uint64_t, Lookup> lookups_;  // By AccountRequest.request.
};

}  // namespace nimbara::gateway
