// The real controller and advisors around a model of gateways and clients, at full size. A client
// follows its advice at once.
#pragma once

#include <random>

#include "gateway/balancing/gateway_advisor.h"
#include "placement/controller.h"

namespace nimbara::placement {

class ModelCity : private CityModel {
 public:
  struct Gateway {
    std::string address;
    gateway::GatewayAdvisor advisor{address};
    gateway::Placement placement;
    bool is_running = true;
    bool reaches_leader = true;
    double cpu_share_per_session = 0;
    float stolen_share = 0;
    Duration delay = 2ms;
    Duration delay_per_session{};
  };
  struct Cohort {
    std::size_t player_count = 0;
    double center_x_m = 0;
    double center_y_m = 0;
    double radius_m = 0;  // Half the side of its square.
    double min_speed_mps = 0;
    double max_speed_mps = 0;
    std::size_t visible_object_count = 0;
    std::size_t instance_count = 0;  // Unless 0, its players are in that many interiors.
  };

  ModelCity(std::size_t gateway_count, std::vector<Cohort> cohorts, std::uint64_t seed = 1);

  // Waits for the first table, and logs each player in at a random gateway or its redirect.
  void log_in_players();
  // Returns the number of switches.
  std::size_t run_for(Duration duration);
  void replace_leader();

  [[nodiscard]] std::vector<std::size_t> count_sessions() const;
  // Sums, over the gateways, the pairs of a tile and an instance that have a session.
  [[nodiscard]] std::size_t count_mirrored_cells() const;
  [[nodiscard]] std::size_t count_occupied_cells() const;
  [[nodiscard]] const proto::PlacementTable& get_table() const {
    return *gateways.front().placement.table;
  }
  [[nodiscard]] std::size_t get_player_count() const { return players_.size(); }

  std::vector<Gateway> gateways;

 private:
  struct Player {
    const Cohort* cohort = nullptr;
    Object character;
    Vector3 destination;
    double speed_mps = 0;
    std::optional<std::size_t> gateway_index;
    gateway::AdviceState advice;
  };

  [[nodiscard]] bool has_districts() const override { return false; }
  [[nodiscard]] std::size_t count_characters() override { return players_.size(); }
  [[nodiscard]] const LoadMap* predict_loads() override { return &predicted_loads_; }

  [[nodiscard]] Vector3 draw_position(const Cohort& cohort);
  void move_player(Player& player);
  // Returns whether it has switched.
  bool follow_advice(Player& player, bool is_login);
  void send_reports();

  std::vector<Cohort> cohorts_;
  std::vector<Player> players_;
  std::mt19937_64 random_;
  LoadMap predicted_loads_;
  Instant now_{1h};
  std::optional<Controller> controller_;
};

}  // namespace nimbara::placement
