// Repeats the logouts of sessions that have ended, since a failover drops the inputs in flight.
#pragma once

#include <functional>
#include <map>

#include "gateway/mirror/mirrored_world.h"
#include "gateway/view/subscriptions.h"

namespace nimbara::gateway {

class PendingLogouts {
 public:
  // Returns the nonce that a login has in `character`, or else the one that it would get.
  using NonceFunction = std::function<std::uint64_t(const Object& character)>;

  PendingLogouts(ShardLinks& links, MirroredWorld& world) : links_(links), world_(world) {}

  // The caller has sent the logout at `now`.
  void add_logout(ObjectId character, std::uint64_t login_epoch, Instant now);
  // Sends and repeats the cancellation of the login with `nonce`, which has yet to apply to
  // `character`.
  void add_cancellation(const Object& character, std::uint64_t nonce, Instant now);
  // Asks shard 0 for the account's characters, under the number of the closed `connection`. It then
  // cancels the login of `requested_character` if that is among them, or of the default one for 0.
  void start_lookup(ConnectionId connection, std::string account, ObjectId requested_character,
                    NonceFunction get_nonce, Instant now);
  void handle_account_reply(const proto::AccountReply& reply);
  // Call it periodically. It forgets each logout whose login has ended or whose deadline has
  // passed.
  void resend_logouts(Instant now);
  [[nodiscard]] bool has_logouts() const { return !logouts_.empty() || !lookups_.empty(); }

 private:
  struct Logout {
    explicit Logout(MirroredWorld& world) : topic(world.get_mirror()) {}

    TopicSet topic;  // Keeps the character in the mirror.
    std::uint64_t login_epoch = 0;
    Instant resend_time;
    Instant deadline;
  };

  struct Lookup {
    explicit Lookup(MirroredWorld& world) : topic(world.get_mirror()) {}

    TopicSet topic;
    std::string account;
    ObjectId requested_character{};
    ObjectId character{};  // 0 until shard 0 has answered.
    NonceFunction get_nonce;
    Instant request_time;
    Instant deadline;
  };

  using Key = std::pair<ObjectId, std::uint64_t>;  // The character and Logout.cancelled_nonce.

  Logout& insert_logout(Key key, std::uint64_t login_epoch, Instant now);
  // Returns false once the lookup has ended.
  bool advance_lookup(ConnectionId connection, Lookup& lookup, Instant now);
  void send_logout(Key key, Logout& logout, Instant now);

  ShardLinks& links_;
  MirroredWorld& world_;
  std::map<Key, Logout> logouts_;
  std::map<ConnectionId, Lookup> lookups_;
};

}  // namespace nimbara::gateway
