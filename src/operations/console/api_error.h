// An error that becomes an HTTP response. std::invalid_argument has status 400.
#pragma once

#include <stdexcept>
#include <string>

namespace nimbara::console {

enum class ErrorStatus : std::uint16_t {
  unauthenticated = 401,
  forbidden = 403,
  not_found = 404,
  wrong_method = 405,
  reused_key = 422,
  rate_limited = 429,
  unknown_outcome = 500,
  unavailable = 503,
};

class ApiError : public std::runtime_error {
 public:
  ApiError(ErrorStatus status, const std::string& message)
      : std::runtime_error(message), status_(status) {}

  [[nodiscard]] ErrorStatus get_status() const { return status_; }
  [[nodiscard]] unsigned get_status_code() const { return static_cast<unsigned>(status_); }

 private:
  ErrorStatus status_;
};

}  // namespace nimbara::console
