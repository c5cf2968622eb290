// A replica, a simulation node, a gateway and clients, on the simulator's clock and network.
#pragma once

#include "assets/asset.h"
#include "auth/token.h"
#include "client.h"
#include "simulator/memory_file_system.h"
#include "simulator/simulated_cluster.h"
#include "world/change_planner.h"

namespace nimbara::world_test {

// The methods advance the clock until their work is saved. They throw std::runtime_error if it is
// refused or times out, or if a role has stopped.
class TestCity {
 public:
  // Applies `world` with the records of `nimbara apply`. `chunks` are those of its levels.
  TestCity(const world::World& world, const assets::ChunkMap& chunks, std::uint64_t seed);

  // Returns the character. `character` is as in ClientOptions.
  ObjectId log_in(TokenClaims claims, ObjectId character);
  proto::CharacterList request_characters(TokenClaims claims,
                                          const proto::CharacterRequest& request);
  void log_out(ObjectId character);
  [[nodiscard]] proto::ActionResult perform_action(ObjectId character, const proto::Action& action);
  // Returns the events that the character's latest client has received since the last call.
  [[nodiscard]] std::vector<GameEvent> take_events(ObjectId character);

  [[nodiscard]] Duration get_elapsed_time() { return cluster_.get_scheduler().get_elapsed_time(); }
  void advance_clock(Duration duration);
  void shift_wall_clock(Duration offset);

  [[nodiscard]] ObjectId get_placement(const std::string& key) const;
  // Returns the object at the top of the holders of `id`, or `id` if it is in no store.
  [[nodiscard]] ObjectId get_root(ObjectId id) const;

 private:
  struct Player final : ClientObserver {
    void handle_result(const proto::ActionResult& result) override { last_result = result; }
    void handle_game_event(const GameEvent& event) override { events.push_back(event); }
    void handle_connection_event(const ConnectionEvent& event) override {
      end_reason = event.end_reason;
      end_detail = event.detail;
    }
    void handle_characters(const proto::CharacterList& list) override { characters = list; }
    // Throws after the end of the session.
    [[nodiscard]] Client& get_client() const;

    SimulatedHost* host = nullptr;
    std::string account;
    std::optional<proto::ActionResult> last_result;
    std::vector<GameEvent> events;
    SessionEndReason end_reason = SessionEndReason::none;
    std::string end_detail;
    std::optional<proto::CharacterList> characters;
  };

  void start_roles(const world::World& world, const assets::ChunkMap& chunks);
  void apply_world(const world::World& world);
  void save_record(const proto::Record& record);
  Player& start_client(TokenClaims claims, ClientOptions options);
  void wait_until(const std::function<bool()>& condition, std::string_view subject);
  void check_roles() const;
  [[nodiscard]] Player& get_player(ObjectId character);

  storage::MemoryFileSystem file_system_;
  std::deque<Player> players_;  // One per login.
  std::map<ObjectId, Player*> latest_players_;
  std::map<std::string, ObjectId> placements_;
  SimulatedCluster cluster_;  // Its processes refer to the members above.
  SimulatedHost& replica_;
  SimulatedHost& node_;
  SimulatedHost& gateway_;
  SimulatedHost& administrator_;
};

}  // namespace nimbara::world_test
