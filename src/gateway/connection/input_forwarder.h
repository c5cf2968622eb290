// Decides when a session's inputs and requests go to the log.
#pragma once

#include "auth/token.h"
#include "gateway/connection/character_lookup.h"
#include "gateway/connection/gateway_context.h"
#include "gateway/connection/input_queue.h"
#include "gateway/connection/player_channel.h"

namespace nimbara::gateway {

class InputForwarder {
 public:
  InputForwarder(GatewayContext& context, const PlayerChannel& channel,
                 const CharacterLookup& lookup, const TokenClaims& claims);

  [[nodiscard]] InputQueue& get_queue() { return queue_; }
  // A keep-alive then tells the owner why moves were missing.
  void mark_resumed() { is_resumed_ = true; }
  [[nodiscard]] Instant get_resend_check_time() const { return resend_check_time_; }

  [[nodiscard]] InputWriter make_input_writer(std::uint64_t login_epoch);
  void forward_inputs(const Object& character, std::uint64_t login_epoch, Instant now);
  enum class RequestType : std::uint8_t { user_copy, trial_login, login, logout };
  // Returns whether the caller must send this request for the character at `login_epoch` now. It
  // replaces any other.
  [[nodiscard]] bool try_send_request(RequestType type, std::uint64_t login_epoch, Instant now);
  // Makes everything due again, since it may be lost.
  void expire_requests();

 private:
  using RequestKey = std::pair<RequestType, std::uint64_t>;

  [[nodiscard]] bool is_client_live(Instant now) const;

  GatewayContext& context_;
  const PlayerChannel& channel_;
  const CharacterLookup& lookup_;
  InputQueue queue_;
  RequestKey request_key_;  // The only one that requests_ may have.
  RequestTracker<RequestKey> requests_;
  Instant keep_alive_time_ = Instant::min();
  Instant stall_time_ = Instant::max();       // A later call of forward_inputs is overdue.
  Instant excuse_end_time_ = Instant::min();  // A report before it follows an interruption.
  bool is_resumed_ = false;
  bool is_feed_interrupted_ = false;  // At the latest forward_inputs.
  Instant resend_check_time_ = Instant::min();
};

}  // namespace nimbara::gateway
