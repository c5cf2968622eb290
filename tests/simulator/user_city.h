// A city with player limits, whose clients create their own characters.
#pragma once

#include "tests/simulator/scripted_city.h"

namespace nimbara {

struct UserClient final : ClientObserver {
  void handle_queue_position(std::uint32_t position, std::uint32_t /*length*/) override {
    positions.push_back(position);
  }
  void handle_characters(const proto::CharacterList& list) override { characters = list; }
  void handle_result(const proto::ActionResult& result) override { last_result = result; }
  void handle_connection_event(const ConnectionEvent& event) override;

  [[nodiscard]] bool has_ended() const { return end_reason != SessionEndReason::none; }
  [[nodiscard]] bool is_online() const { return character != ObjectId{} && !has_ended(); }

  SimulatedHost* host = nullptr;
  ObjectId character{};  // From the login on.
  std::vector<std::uint32_t> positions;
  proto::CharacterList characters;
  std::optional<proto::ActionResult> last_result;
  SessionEndReason end_reason = SessionEndReason::none;
  std::string end_detail;
  std::string wait_cause;  // From the event login_waiting.
};

struct UserCityOptions {
  std::string limits;  // PlayerLimits in Protobuf text format.
  std::string script{};
  std::size_t shard_count = 1;
  std::size_t gateway_worker_count = 2;
  bool is_allowlist_required = false;
};

class UserCity : public SimulatedCity {
 public:
  static constexpr std::int64_t initial_balance = 100;

  UserCity(std::uint64_t seed, const UserCityOptions& options);
  UserCity(std::uint64_t seed, const proto::CreateWorld& world, const CityOptions& options)
      : SimulatedCity(seed, world, options) {}
  ~UserCity();

  // Throws after 30 s.
  void wait_until(const std::string& description, const std::function<bool()>& condition);
  UserClient& start_client(const ClientOptions& options);
  UserClient& start_login(const TokenClaims& claims, ObjectId character = {});
  // These wait until the client is online, is queued or has ended.
  UserClient& wait_for_answer(UserClient& client);
  UserClient& log_in(const TokenClaims& claims, ObjectId character = {}) {
    return wait_for_answer(start_login(claims, character));
  }
  // `request` is a CharacterRequest in Protobuf text format.
  UserClient& start_request(const std::string& account, const std::string& request);
  UserClient& send_request(const std::string& account, const std::string& request) {
    return wait_for_answer(start_request(account, request));
  }
  ObjectId create_character(const std::string& account);
  UserClient& delete_character(const std::string& account, ObjectId character);
  void log_out(UserClient& client);
  SessionEndReason wait_for_end(const UserClient& client);

  // Also waits for the messages that follow from the action.
  proto::ResultCode perform_action(UserClient& client, const proto::Action& action);
  // `command` is the type of a StaffCommand in Protobuf text format.
  void run_staff_command(ObjectId target, const std::string& command);
  void change_limits(const std::string& limits);
  // Sends it once; it is lost while shard 0 has no leader.
  void request_erasure(const std::string& account, bool ends_ban);
  [[nodiscard]] Object find_character(ObjectId id);

  struct OnlinePeaks {
    std::size_t player_count = 0;
    std::size_t character_count = 0;  // Applies to one user.
    std::size_t login_count = 0;      // In total.
  };
  // Replays the logins and logouts of all shards, in the order of their save times.
  [[nodiscard]] OnlinePeaks measure_online_peaks();

 private:
  void wait_for_messages();

  std::deque<UserClient> clients_;
  UserClient* staff_ = nullptr;
  SimulatedHost* administrator_ = nullptr;
};

}  // namespace nimbara
