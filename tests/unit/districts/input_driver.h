// Stands in for a gateway. It reads each character's saved state directly, and repeats its inputs
// to the shard that has it.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "log_client/log_link.h"
#include "objects/object.h"
#include "protocol/game.pb.h"

namespace nimbara {

class InputDriver final : public Process {
 public:
  struct Sighting {
    const Object* object = nullptr;
    std::uint32_t shard = 0;
  };

  InputDriver(Environment& environment, const proto::WorldDefinition& definition,
              std::function<Sighting(ObjectId)> find_character);

  void log_in(ObjectId character) { players_[character]; }
  // Continues after the character's last saved action, as after a forced recovery or a restore.
  void forget_results(ObjectId character);
  void set_velocity(ObjectId character, Vector3 velocity_mm_per_s);
  void queue_action(ObjectId character, const proto::Action& action);
  // Returns whether every character is online and has the results of its actions.
  [[nodiscard]] bool is_idle() const;
  [[nodiscard]] const std::vector<std::uint32_t>& get_results(ObjectId character) const {
    return players_.at(character).results;
  }
  void send_request(std::uint32_t shard, const proto::ToReplica& request) {
    links_[shard].send(request);
  }

  void handle_connect(ConnectionId connection, const PeerIdentity& peer) override;
  void handle_message(ConnectionId connection, std::string_view bytes) override;
  void handle_disconnect(ConnectionId connection) override;
  [[nodiscard]] Instant poll() override;
  void request_shutdown() override {}
  [[nodiscard]] bool is_finished() const override { return false; }

  std::vector<proto::FromReplica> replies;
  std::size_t action_window = 1;  // The actions of one character that are sent without a result.

 private:
  struct Player {
    bool is_online = false;
    proto::Input::Move move;
    std::deque<proto::Action> actions;
    std::vector<std::uint32_t> results;
  };

  void add_inputs(const Object& character, Player& player, proto::Inputs& inputs) const;

  Environment& environment_;
  std::function<Sighting(ObjectId)> find_character_;
  std::vector<LogLink> links_;
  std::map<ObjectId, Player> players_;
  Instant next_send_time_;
  std::uint64_t round_count_ = 0;
};

}  // namespace nimbara
