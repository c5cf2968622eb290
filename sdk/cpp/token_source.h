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
  [[nodiscard]] bool poll_token() {
    if (std::optional<std::string> token = is_pending_ ? options_.get_token() : std::nullopt) {
      token_ = *std::move(token);
      is_pending_ = false;
    }
    return !is_pending_;
  }
  void record_acceptance() { is_renewed_ = false; }
  // Call it after a rejection. Returns false if another token would not help.
  bool renew_token() {
    if (options_.get_token && !std::exchange(is_renewed_, true)) is_pending_ = true;
    return is_pending_;
  }

 private:
  const ClientOptions& options_;
  std::string token_;
  bool is_pending_;
  bool is_renewed_ = false;  // No gateway has accepted the token since its renewal.
};

}  // namespace nimbara::sdk
