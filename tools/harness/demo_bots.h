// Bots that populate the demo city of `nimbara up`.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

namespace nimbara::bench {

// Returns a signed token for `account`.
using TokenIssuer = std::function<std::string(const std::string& account, bool is_privileged)>;

struct DemoBotOptions {
  std::vector<std::string> gateway_addresses;  // "ws://HOST:PORT"
  TokenIssuer issue_token;
  std::size_t bot_count = 100;  // At most max_demo_bot_count.
};

inline constexpr std::size_t max_demo_bot_count = 1'000;

// Plays bot_count players from all cohorts of make_demo_scenario on other threads, from
// construction until destruction. The bots redial until the gateways are up, and record no history.
class DemoBots {
 public:
  // Throws std::runtime_error if bot_count exceeds max_demo_bot_count.
  explicit DemoBots(const DemoBotOptions& options);
  ~DemoBots();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace nimbara::bench
