// A player's connection: unauthenticated, then standby, active, redundant, queued, or managing
// characters.
#pragma once

#include <optional>
#include <string_view>

#include "gateway/connection/character_manager.h"
#include "gateway/connection/player_session.h"
#include "gateway/connection/redundancy.h"

namespace nimbara::gateway {

// What a client has presented on one connection, and its rate limits there.
struct ClientState {
  Instant accept_time;
  RateLimiter message_limiter;
  RateLimiter deactivation_limiter;
  std::optional<TokenClaims> claims;
  std::optional<proto::SessionProof> proof;
  bool is_proof_unsigned = false;
  std::uint32_t login_id = 0;
  bool accepts_partial_world_fields = false;
  LoginAdmission admission{};
  AdviceMode advice_mode = AdviceMode::none;
  std::optional<ShardId> pinged_shard;
  std::uint64_t redundancy_key = 0;  // Not 0 for a redundant connection.
};

class PlayerConnection {
 public:
  PlayerConnection(GatewayContext& context, ConnectionId connection);
  ~PlayerConnection();
  PlayerConnection(const PlayerConnection&) = delete;
  PlayerConnection& operator=(const PlayerConnection&) = delete;

  // With `accepts_only_inputs`, it ignores a message that may start or stop a session or change a
  // subscription, and returns false.
  bool handle_message(std::string_view bytes, bool accepts_only_inputs, Instant now);
  void handle_account_reply(const proto::AccountReply& reply, Instant now);
  // Shard 0 has a new leader.
  void expire_account_request() { client_.admission.expire_request(); }
  // Enforces the timeouts and the queue limit, and ends a session whose records are lost.
  void check_limits(Instant now);
  // Advances the session, and sends a heartbeat if one is due.
  void check_session(Instant now);
  // Before this time, check_session has nothing to do.
  [[nodiscard]] Instant get_check_time() const;
  // Enforces the account's limit of connections. Both checks do so too.
  void close_if_displaced();
  [[nodiscard]] bool is_standby() const {
    return client_.claims && !session_ && client_.redundancy_key == 0 && !is_waiting();
  }
  // Returns the worker that has made the offer of a redundant connection, unless it is this one.
  [[nodiscard]] std::optional<std::size_t> find_offer_worker() const;
  [[nodiscard]] PlayerChannel& get_channel() { return channel_; }
  // Null unless the connection is active and open.
  [[nodiscard]] PlayerSession* find_session() {
    return channel_.is_closed() || !session_ ? nullptr : &*session_;
  }
  // Null unless the connection is open and has a CharacterRequest.
  [[nodiscard]] CharacterManager* find_character_manager() {
    return channel_.is_closed() ? nullptr : characters_.get();
  }

 private:
  // Returns whether it has no session because it is queued, or has a CharacterRequest.
  [[nodiscard]] bool is_waiting() const {
    return client_.claims && !client_.proof && !session_ && client_.redundancy_key == 0;
  }
  void check_waiting(Instant now);
  void dispatch_message(const proto::ToGateway& message, Instant now);
  void handle_hello(const proto::ToGateway::Hello& hello, Instant now);
  // Sets client_.proof. Closes the channel and returns nothing if it refuses `hello`.
  [[nodiscard]] std::optional<TokenClaims> authenticate_hello(const proto::ToGateway::Hello& hello);
  void register_connection(const std::string& account, Instant now);
  [[nodiscard]] Redundancy* find_offer(std::uint64_t key) const;
  // Makes a connection with a redundancy key carry its offer's copies, or closes it.
  void accept_offer();
  void forward_copy(const proto::ToGateway& message, Instant now);
  void start_session(const TokenClaims& claims, const proto::ToGateway::Activate& activation,
                     Instant now);
  void stop_session(Instant now);
  [[nodiscard]] const FeedStatus& select_reported_feed();
  // A ping has `padding_byte_count` if its client suspects that the active gateway has failed.
  void send_heartbeat(Instant now, std::optional<std::size_t> padding_byte_count = std::nullopt);
  void reject_message(const std::string& detail);

  GatewayContext& context_;
  PlayerChannel channel_;
  ClientState client_;
  std::optional<PlayerSession> session_;
  std::optional<Redundancy> redundancy_;  // With session_.
  std::unique_ptr<CharacterManager> characters_;
};

}  // namespace nimbara::gateway
