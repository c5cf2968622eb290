// Offers a client whose connection loses packets a second one with the same messages, so that a
// retransmission on either delays nothing. docs/reference/protocol.md has the conversation.
#pragma once

#include "gateway/connection/gateway_context.h"
#include "gateway/connection/player_channel.h"

namespace nimbara::gateway {

class PlayerSession;

// Returns the index of the worker that has made the offer with `key`.
[[nodiscard]] constexpr std::size_t get_offer_worker_index(std::uint64_t key) {
  return key % max_gateway_worker_count;
}

// One per active connection. While it has an offer, GatewayContext::redundancy_offers points to it.
class Redundancy {
 public:
  Redundancy(GatewayContext& context, PlayerChannel& channel, PlayerSession& session)
      : context_(context), channel_(channel), session_(session) {}
  ~Redundancy() { withdraw_offer(); }
  Redundancy(const Redundancy&) = delete;
  Redundancy& operator=(const Redundancy&) = delete;

  // Returns null once the active connection is closed.
  [[nodiscard]] PlayerSession* find_session() { return channel_.is_closed() ? nullptr : &session_; }

  // Makes the offer after repeated losses, and withdraws it if the copies delay every message.
  void record_round_trip(Duration round_trip, Instant now);
  // Returns false if another connection has accepted the offer.
  [[nodiscard]] bool accept_offer(PlayerChannel& redundant_channel);
  // Withdraws an offer that no longer helps.
  void check_offer(Instant now);
  void withdraw_offer();

 private:
  void check_saturation(Duration round_trip, Instant now);

  GatewayContext& context_;
  PlayerChannel& channel_;
  PlayerSession& session_;
  std::uint64_t key_ = 0;  // 0 without an offer.
  Duration previous_round_trip_{};
  Duration base_round_trip_{};                 // At the offer.
  Instant queue_start_time_ = Instant::max();  // Since then, every round trip has been too long.
  std::optional<Instant> loss_time_;
  Instant offer_time_;  // No offer is made earlier.
};

}  // namespace nimbara::gateway
