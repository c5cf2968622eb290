// A failed request to the login service. The user sees its message, so it has no secret.
#pragma once

#include <stdexcept>
#include <string>

namespace nimbara::login {

class LoginError : public std::runtime_error {
 public:
  enum class Status : std::uint16_t {
    invalid_request = 400,
    unauthenticated = 401,
    forbidden = 403,
    not_found = 404,
    invalid_response = 502,  // Of the provider.
    unavailable = 503,       // The provider does not answer, or limits the rate.
  };

  LoginError(Status status, const std::string& message) : runtime_error(message), status_(status) {}

  [[nodiscard]] Status get_status() const { return status_; }

 private:
  Status status_;
};

}  // namespace nimbara::login
