#include "tests/system/process/player_group.h"

#include <algorithm>

#include "auth/token.h"
#include "tests/simulator/world_builder.h"
#include "tests/system/process/waiting.h"

namespace nimbara {

proto::Action make_payment(ObjectId recipient) {
  proto::Action action;
  action.set_target(to_number(recipient));
  action.mutable_remote_pay()->set_amount(1);
  return action;
}

PlayerGroup::PlayerGroup(std::vector<std::string> gateway_addresses, std::string token_secret,
                         std::filesystem::path gateway_authority_file)
    : gateway_addresses_(std::move(gateway_addresses)),
      token_secret_(std::move(token_secret)),
      gateway_authority_file_(std::move(gateway_authority_file)) {}

PlayerGroup::~PlayerGroup() {
  load_thread_ = {};
  loop_.call_function([&] {
    for (auto& [character, player] : players_) player.host->stop();
    players_.clear();
  });
}

std::string PlayerGroup::issue_token(ObjectId character, bool is_privileged) const {
  return sign_token({get_account_name(character), WallTime::clock::now() + 1h, is_privileged},
                    token_secret_);
}

void PlayerGroup::log_in(const std::vector<ObjectId>& characters, bool is_privileged) {
  for (const ObjectId character : characters) {
    net::Host& host = loop_.add_host({.gateway_authority_file = gateway_authority_file_});
    // With this timeout, a gateway that the machine starves is not abandoned as silent.
    const ClientOptions options{.gateway_addresses = gateway_addresses_,
                                .token = issue_token(character, is_privileged),
                                .silence_timeout = 20s};
    loop_.call_function([&] {
      Player& player = players_[character];
      player = {&host, std::make_unique<SimulatedPlayer>(host, character, options)};
      host.start(*player.process);
    });
  }
  wait_for_players("every player is logged in", &SimulatedPlayer::is_active);
}

void PlayerGroup::start_load() {
  load_thread_ = std::jthread([this](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      visit_players([this](SimulatedPlayer& player, const proto::Action& payment) {
        send_move(player, {load_speed_mm_per_s, 0, 0});
        if (player.has_all_results()) player.send_action(payment);
      });
      std::this_thread::sleep_for(50ms);
    }
  });
}

void PlayerGroup::stop_load() {
  load_thread_ = {};
  visit_players([&](SimulatedPlayer& player, const proto::Action&) { send_move(player, {}); });
  wait_for_players("every input has its result", [&](const SimulatedPlayer& player) {
    return player.has_all_results() &&
           player.get_client().get_private_state().last_move_sequence == move_counts_[&player];
  });
}

void PlayerGroup::send_move(SimulatedPlayer& player, Vector3 velocity_mm_per_s) {
  player.send_move(velocity_mm_per_s);
  ++move_counts_[&player];
}

void PlayerGroup::send_payments() {
  visit_players([](SimulatedPlayer& player, const proto::Action& payment) {
    for (int count = 0; count < 10; ++count) player.send_action(payment);
  });
}

void PlayerGroup::wait_for_progress() {
  std::map<const SimulatedPlayer*, std::uint64_t> sequences;
  visit_players([&](SimulatedPlayer& player, const proto::Action& payment) {
    sequences[&player] = player.send_action(payment);
  });
  wait_for_players("every player has the result of a new action", [&](const auto& player) {
    return player.find_result(sequences[&player]).has_value();
  });
}

std::uint64_t PlayerGroup::send_action(ObjectId character, const proto::Action& action) {
  return loop_.call_function([&] {
    const Player& player = players_.at(character);
    player.host->request_poll();
    return player.process->send_action(action);
  });
}

std::optional<proto::ResultCode> PlayerGroup::find_result(ObjectId character,
                                                          std::uint64_t sequence) {
  return loop_.call_function([&] { return players_.at(character).process->find_result(sequence); });
}

proto::ResultCode PlayerGroup::wait_for_result(ObjectId character, std::uint64_t sequence) {
  wait_until(fmt::format("action {} of character {} has a result", sequence, to_number(character)),
             [&] { return find_result(character, sequence).has_value(); });
  return *find_result(character, sequence);
}

proto::ResultCode PlayerGroup::run_action(ObjectId character, const proto::Action& action) {
  return wait_for_result(character, send_action(character, action));
}

std::int64_t PlayerGroup::sum_balances() {
  std::int64_t sum = 0;
  visit_players([&](SimulatedPlayer& player, const proto::Action&) {
    sum += player.get_client().get_private_state().balance;
  });
  return sum;
}

std::vector<bench::ClientHistory> PlayerGroup::take_histories() {
  return loop_.call_function([&] {
    std::vector<bench::ClientHistory> histories;
    for (auto& [character, player] : players_) {
      player.host->stop();
      histories.push_back(player.process->take_history());
    }
    return histories;
  });
}

void PlayerGroup::visit_players(
    const std::function<void(SimulatedPlayer&, const proto::Action&)>& function) {
  loop_.call_function([&] {
    for (auto& [character, player] : players_) {
      const auto next = players_.upper_bound(character);
      const ObjectId recipient = (next == players_.end() ? players_.begin() : next)->first;
      if (player.process->is_active()) function(*player.process, make_payment(recipient));
      player.host->request_poll();
    }
  });
}

void PlayerGroup::wait_for_players(
    std::string_view description, const std::function<bool(const SimulatedPlayer&)>& is_satisfied) {
  wait_until(description, [&] {
    return loop_.call_function([&] {
      return std::ranges::all_of(
          players_, [&](const auto& entry) { return is_satisfied(*entry.second.process); });
    });
  });
}

}  // namespace nimbara
