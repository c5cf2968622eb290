// Plays the movement phases of named placements of NPCs, through routes and teleports.
#pragma once

#include <deque>

#include "tools/bots/behavior.h"

namespace nimbara::bench {

// Each operator directs an equal share of the NPCs. An NPC keeps its last route after a phase.
class NpcDirector final : public Behavior {
 public:
  NpcDirector(BotContext& context, std::size_t operator_count);

  void react_to_view(double time_s, Instant scheduled_time) override;

 private:
  struct Npc {
    ObjectId id{};
    const std::string* placement = nullptr;
    std::size_t index_in_placement = 0;
    double max_speed_mps = 0;
    const MovementPhase* phase = nullptr;
    proto::Route route;  // The one that it follows unless it rests.
    bool is_resting = false;
    std::size_t teleport_count = 0;
    double route_time_s = never_s;
    double rest_change_time_s = never_s;
  };

  void update_npc(Npc& npc, double time_s);
  void start_phase(Npc& npc, double time_s);
  void plan_route(Npc& npc, double time_s);
  void plan_wandering(Npc& npc, const std::string& zone, double time_s);
  void plan_path(Npc& npc, double time_s);
  void plan_dispersal(Npc& npc, double time_s);
  void plan_oscillation(Npc& npc, double time_s);
  void add_waypoint(Npc& npc, Point point) const;
  void queue_teleport(const Npc& npc, Point destination);
  void queue_route(const Npc& npc);

  BotContext& context_;
  RandomStream random_;
  std::vector<Npc> npcs_;
  std::size_t next_npc_index_ = 0;
  std::deque<proto::Action> actions_;
};

}  // namespace nimbara::bench
