// Players on real sockets, whose histories are recorded for the checker.
#pragma once

#include <map>

#include "tests/simulator/simulated_player.h"
#include "tests/system/process/loop_thread.h"

namespace nimbara {

inline constexpr std::int32_t load_speed_mm_per_s = 1'000;

[[nodiscard]] proto::Action make_payment(ObjectId recipient);

// Players are named by their characters. The methods that wait throw after wait_timeout.
class PlayerGroup {
 public:
  PlayerGroup(std::vector<std::string> gateway_addresses, std::string token_secret,
              std::filesystem::path gateway_authority_file = {});
  ~PlayerGroup();

  [[nodiscard]] std::string issue_token(ObjectId character, bool is_privileged = false) const;
  // Waits until all of them are logged in.
  void log_in(const std::vector<ObjectId>& characters, bool is_privileged = true);

  // Until stop_load, every 50 ms each player walks east and, if it has all its results, pays the
  // next player.
  void start_load();
  // Stops every character, and waits until each input has its result.
  void stop_load();
  // Sends several payments per player, without waiting.
  void send_payments();
  // Waits until every player has the result of a new action.
  void wait_for_progress();

  std::uint64_t send_action(ObjectId character, const proto::Action& action);
  [[nodiscard]] std::optional<proto::ResultCode> find_result(ObjectId character,
                                                             std::uint64_t sequence);
  proto::ResultCode wait_for_result(ObjectId character, std::uint64_t sequence);
  proto::ResultCode run_action(ObjectId character, const proto::Action& action);

  // Returns read(client), evaluated on the clients' thread.
  template <typename Function>
  auto read_client(ObjectId character, Function read) {
    return loop_.call_function([&] { return read(players_.at(character).process->get_client()); });
  }
  template <typename Function>
  auto read_player(ObjectId character, Function read) {
    return loop_.call_function([&] { return read(*players_.at(character).process); });
  }
  [[nodiscard]] std::int64_t sum_balances();
  // Disconnects the players.
  [[nodiscard]] std::vector<bench::ClientHistory> take_histories();

 private:
  struct Player {
    net::Host* host = nullptr;
    std::unique_ptr<SimulatedPlayer> process;
  };

  void send_move(SimulatedPlayer& player, Vector3 velocity_mm_per_s);
  // Runs `function` for each logged-in player, with a payment to the next one.
  void visit_players(const std::function<void(SimulatedPlayer&, const proto::Action&)>& function);
  void wait_for_players(std::string_view description,
                        const std::function<bool(const SimulatedPlayer&)>& is_satisfied);

  std::vector<std::string> gateway_addresses_;
  std::string token_secret_;
  std::filesystem::path gateway_authority_file_;
  std::map<ObjectId, Player> players_;
  std::map<const SimulatedPlayer*, std::uint64_t> move_counts_;
  LoopThread loop_;
  std::jthread load_thread_;
};

}  // namespace nimbara
