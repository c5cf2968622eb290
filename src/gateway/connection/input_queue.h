// The inputs of one session, from their receipt until the feed shows their effect.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "gateway/connection/action_quota.h"
#include "gateway/connection/gateway_options.h"
#include "objects/object.h"
#include "protocol/client.pb.h"
#include "protocol/peer.pb.h"

namespace nimbara::gateway {

inline constexpr std::size_t max_action_byte_count = 16'384;

// Appends the inputs of one login to a batch.
struct InputWriter {
  proto::Inputs& batch;
  ObjectId character{};
  std::uint64_t login_epoch = 0;

  [[nodiscard]] proto::Input& add_input() const;
};

// A move above the rate limit waits, or is replaced by a later one. An action above it is refused.
// The log must save that result too, so refusals have a rate limit of their own, above which the
// actions of the window wait.
class InputQueue {
 public:
  InputQueue(const GatewayLimits& limits, bool is_privileged, std::shared_ptr<ActionQuota> quota,
             Instant now);

  // Both return the cause if the input violates the protocol.
  [[nodiscard]] std::optional<std::string> add_move(const proto::ToGateway::Move& move);
  [[nodiscard]] std::optional<std::string> add_action(const proto::ToGateway::Action& action);
  // The client refuses further actions itself.
  [[nodiscard]] std::uint64_t get_max_pending_action_count() const;
  [[nodiscard]] bool has_report() const { return move_.has_position(); }
  [[nodiscard]] bool has_actions() const { return !actions_.empty(); }
  // Returns the highest action sequence that the feed or the client has reported as applied.
  [[nodiscard]] std::uint64_t get_applied_sequence() const {
    return std::max(max_applied_sequence_, acknowledged_sequence_);
  }

  void set_resend_interval(Duration interval) { resend_interval_ = interval; }
  // Forgets the actions that `character` has applied, and appends the inputs that are due.
  void forward_inputs(const Object& character, Instant now, const InputWriter& writer);
  // Makes every forwarded input due again.
  void expire_inputs() { expiry_count_++; }

 private:
  struct Delivery {
    std::optional<Instant> send_time;
    std::uint64_t expiry_count = 0;
  };
  struct PendingAction {
    std::string action;
    Delivery delivery;
    bool is_rate_limited = false;
  };

  [[nodiscard]] std::optional<std::string> queue_action(std::uint64_t sequence,
                                                        const std::string& action);
  [[nodiscard]] bool try_send(Delivery& delivery, RateLimiter& limiter, Instant now) const;
  void forward_move(const Object& character, Instant now, const InputWriter& writer);

  bool is_privileged_;
  double rate_factor_;
  RateLimiter move_limiter_;
  std::shared_ptr<ActionQuota> quota_;
  Duration resend_interval_{};
  std::uint64_t expiry_count_ = 0;
  proto::Input::Move move_;  // The latest; its sequence is 0 before the first.
  Delivery move_delivery_;
  std::map<std::uint64_t, PendingAction> actions_;  // By sequence.
  std::uint64_t acknowledged_sequence_ = 0;
  std::uint64_t max_applied_sequence_ = 0;
};

}  // namespace nimbara::gateway
