// A player's connection: unauthenticated, then standby, active or redundant.
#pragma once

#include <optional>
#include <string_view>

#include "gateway/connection/player_session.h"
#include "gateway/connection/redundancy.h"

namespace nimbara::gateway {

class PlayerConnection {
 public:
  PlayerConnection(GatewayContext& context, ConnectionId connection);
  ~PlayerConnection();
  PlayerConnection(const PlayerConnection&) = delete;
  PlayerConnection& operator=(const PlayerConnection&) = delete;

  // With `accepts_only_inputs`, it ignores a message that may start or stop a session or change a
  // subscription, and returns false.
  bool handle_message(std::string_view bytes, bool accepts_only_inputs, Instant now);
  // Enforces the timeouts and the queue limit, and ends a session whose records are lost.
  void check_limits(Instant now);
  // Advances the session, and sends a heartbeat if one is due.
  void check_session(Instant now);

  [[nodiscard]] PlayerChannel& get_channel() { return channel_; }
  // Null unless the connection is active and open.
  [[nodiscard]] PlayerSession* find_session() {
    return channel_.is_closed() || !session_ ? nullptr : &*session_;
  }

 private:
  void dispatch_message(const proto::ToGateway& message, Instant now);
  void handle_hello(const proto::ToGateway::Hello& hello, Instant now);
  // Sets proof_. Closes the channel and returns nothing if it refuses `hello`.
  [[nodiscard]] std::optional<TokenClaims> authenticate_hello(const proto::ToGateway::Hello& hello);
  // Closes one connection of `account`, possibly this one, if it then has too many.
  void register_connection(const std::string& account);
  [[nodiscard]] std::uint64_t get_login_epoch() const;
  [[nodiscard]] Redundancy* find_offer(std::uint64_t key) const;
  void accept_offer(std::uint64_t key, const std::string& account);
  void forward_copy(const proto::ToGateway& message, Instant now);
  void start_session(const TokenClaims& claims, const proto::ToGateway::Activate& activation,
                     Instant now);
  void stop_session(Instant now);
  [[nodiscard]] const ShardFeed& select_reported_feed(Instant now);
  void send_heartbeat(Instant now, std::size_t padding_byte_count = 0);
  void reject_message(const std::string& detail);

  GatewayContext& context_;
  PlayerChannel channel_;
  Instant accept_time_;
  RateLimiter message_limiter_;
  RateLimiter deactivation_limiter_;
  std::optional<TokenClaims> claims_;
  std::optional<proto::SessionProof> proof_;
  bool is_proof_unsigned_ = false;
  std::uint32_t login_id_ = 0;
  AdviceMode advice_mode_ = AdviceMode::none;
  std::optional<ShardId> pinged_shard_;
  std::optional<PlayerSession> session_;
  std::optional<Redundancy> redundancy_;  // With session_.
  std::uint64_t accepted_key_ = 0;        // Not 0 for a redundant connection.
};

}  // namespace nimbara::gateway
