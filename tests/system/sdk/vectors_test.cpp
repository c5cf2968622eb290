// The protocol's test vectors.
//
// Each file in vectors/ is a list of steps for one new client. A step has these keys:
// - `is_new_client`: Start over with a new client.
// - `new_action_count`: First send this many actions.
// - `message`: One WebSocket message of the gateway, in hexadecimal.
// - `expected`: Some of: `view` (ascending ids, in view units), `inventory`, `balance`,
//   `world_name`, `end_reason`, and this step's `results`, `events` and `has_event_gap`.
#include <gtest/gtest.h>

#include <boost/algorithm/hex.hpp>
#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>

#include "client.h"
#include "protocol/codec/client_rows.h"
#include "protocol/content.pb.h"

namespace nimbara {
namespace {

using Json = nlohmann::json;

constexpr ConnectionId connection{1};

// One connection that discards what is sent, and a clock that stands still.
class ScriptedEnvironment final : public Environment {
 public:
  Instant get_time() override { return {}; }
  WallTime get_wall_time() override { return {}; }
  std::uint64_t draw_random_number() override { return 0; }
  ConnectionId dial(const std::string& /*address*/) override { return connection; }
  void send(ConnectionId /*connection*/, std::string /*message*/) override {}
  void close(ConnectionId /*connection*/) override {}
  std::size_t get_queued_byte_count(ConnectionId /*connection*/) override { return 0; }
  void run_in_background(WorkQueue /*queue*/, std::function<void()> /*work*/,
                         std::function<void()> /*completion*/) override {}
  void consume_cpu(Duration /*duration*/) override {}
};

std::string format_id(ObjectId id) { return std::to_string(to_number(id)); }

Json describe_view(std::span<const ViewObject> view) {
  std::vector<ViewObject> objects(view.begin(), view.end());
  std::ranges::sort(objects, {}, &ViewObject::id);
  Json elements = Json::array();
  for (const ViewObject& object : objects) {
    const Vector3 position = to_view_units(object.position);
    elements.push_back(
        {{"id", format_id(object.id)},
         {"kind", static_cast<int>(object.kind)},
         {"tick", to_number(object.tick)},
         {"position", {position.x, position.y, position.z}},
         {"heading", object.heading >> 8U},
         {"velocity",
          {to_velocity_units(object.velocity.x), to_velocity_units(object.velocity.y),
           to_velocity_units(object.velocity.z)}},
         {"move_sequence", object.last_move_sequence},
         {"name", object.details->public_state.name()}});
  }
  return elements;
}

class VectorRunner final : private ClientObserver {
 public:
  VectorRunner() {
    std::ignore = client_.poll();
    client_.handle_connect(connection, {});
  }

  Json run_step(const Json& step) {
    state_["results"] = state_["events"] = state_["inventory"] = Json::array();
    state_["has_event_gap"] = false;
    for (int count = step.value("new_action_count", 0); count > 0; --count) client_.send_action({});
    client_.handle_message(connection,
                           boost::algorithm::unhex(step.at("message").get<std::string>()));
    state_["view"] = describe_view(client_.get_view());
    state_["balance"] = client_.get_private_state().balance;
    for (const HeldItem& item : client_.get_private_state().inventory) {
      state_["inventory"].push_back({{"id", format_id(item.id)},
                                     {"quantity", item.quantity},
                                     {"name", item.public_state.name()}});
    }
    return state_;
  }

 private:
  void handle_definition(const proto::WorldDefinition& definition) override {
    proto::Content content;
    ASSERT_TRUE(content.ParseFromString(definition.content()));
    state_["world_name"] = content.name();
  }
  void handle_result(const proto::ActionResult& result) override {
    proto::Value detail;
    ASSERT_TRUE(detail.ParseFromString(result.detail()));
    state_["results"].push_back({{"sequence", result.sequence()},
                                 {"code", result.code()},
                                 {"object", std::to_string(result.object())},
                                 {"detail", detail.text()}});
  }
  void handle_game_event(const GameEvent& event) override {
    state_["events"].push_back({{"actor", format_id(event.actor)},
                                {"name", event.name},
                                {"channel", event.channel},
                                {"payload", event.payload.text()}});
  }
  void handle_event_gap() override { state_["has_event_gap"] = true; }
  void handle_connection_event(const ConnectionEvent& event) override {
    state_["end_reason"] = get_reason_name(event.end_reason);
  }

  Json state_ = {{"end_reason", "none"}};
  ScriptedEnvironment environment_;
  Client client_{environment_, {.gateway_addresses = {"ws://gateway.invalid:1"}}, *this};
};

TEST(VectorsTest, ClientMeetsEveryExpectation) {
  std::size_t step_count = 0;
  for (const auto& file : std::filesystem::directory_iterator(NIMBARA_VECTOR_DIRECTORY)) {
    std::optional<VectorRunner> runner;
    for (const Json& step : Json::parse(std::ifstream(file.path()))) {
      if (!runner || step.value("is_new_client", false)) runner.emplace();
      const Json actual = runner->run_step(step);
      for (const auto& [key, expected] : step.at("expected").items()) {
        EXPECT_EQ(actual.at(key), expected) << file.path() << ": " << step.at("description");
      }
      ++step_count;
    }
  }
  EXPECT_GT(step_count, 0U);
}

}  // namespace
}  // namespace nimbara
