// The token of a client's hellos.
#pragma once

#include "client.h"

namespace nimbara::sdk {

class TokenSource {
 public:
  explicit TokenSource(const ClientOptions& options)
      : options_(options),
        token_(options.token),
        is_pending_(options.token.empty() && options.get_token) {}

  [[nodiscard]] const std::string& get_token() const { return token_; }
  // Returns false while ClientOptions::get_token has none.
  [[nodiscard]] bool poll_token(Instant now) {
    const bool is_due = is_pending_ && now >= request_time_;
    if (std::optional<std::string> token = is_due ? options_.get_token() : std::nullopt) {
      token_ = *std::move(token);
      is_pending_ = false;
    }
    return !is_pending_;
  }
  void record_acceptance() {
    is_renewed_ = false;
    first_rejection_time_.reset();
  }
  // Call it after a rejection. Returns false if another token would not help.
  bool renew_token() {
    if (options_.get_token && !std::exchange(is_renewed_, true)) is_pending_ = true;
    return is_pending_;
  }
  // The same for a session without another connection. It outlasts a rotation of the secret, which
  // the gateways and the login service adopt at different times.
  bool renew_session_token(Instant now) {
    if (!first_rejection_time_) first_rejection_time_ = now;
    const Duration duration = now - *first_rejection_time_;
    if (!options_.get_token || duration >= rejection_timeout) return false;
    request_time_ = now + std::min(duration, max_request_delay);
    return is_pending_ = true;
  }
  // The same for a standby, whose gateway may adopt a secret long before the login service.
  void renew_standby_token(Instant now) {
    if (now >= standby_renewal_time_) is_renewed_ = false;
    if (!is_renewed_) standby_renewal_time_ = now + standby_renewal_interval;
    renew_token();
  }
  // Whether a session has had no accepted token for too long.
  [[nodiscard]] bool has_renewal_expired(Instant now) const {
    return first_rejection_time_ && now - *first_rejection_time_ >= rejection_timeout;
  }

 private:
  static constexpr Duration rejection_timeout = 30s;
  static constexpr Duration max_request_delay = 1s;
  static constexpr Duration standby_renewal_interval = 5s;

  const ClientOptions& options_;
  std::string token_;
  bool is_pending_;
  bool is_renewed_ = false;  // No gateway has accepted the token since its renewal.
  std::optional<Instant> first_rejection_time_;  // Since the last acceptance.
  Instant request_time_;
  Instant standby_renewal_time_;
};

}  // namespace nimbara::sdk
