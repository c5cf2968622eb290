// A member of a coupled group: it boards, remounts and, as the root's first rider, links the
// vehicles and applies script costs.
#pragma once

#include "tools/bots/behavior.h"

namespace nimbara::bench {

struct GroupSeat {
  const GeneratedGroup* group = nullptr;
  std::size_t vehicle_index = 0;
  std::size_t seat_index = 0;
  [[nodiscard]] bool is_driver() const { return vehicle_index == 0 && seat_index == 0; }
};

[[nodiscard]] std::optional<GroupSeat> find_group_seat(const GeneratedWorld& world,
                                                       std::size_t player_index);
// Returns whether the rider teleports, links vehicles or sets script costs.
[[nodiscard]] bool needs_privilege(const Scenario& scenario, const GroupSeat& seat);

class GroupRider final : public Behavior {
 public:
  GroupRider(BotContext& context, const GroupSeat& seat);

  // Returns whether the rider has done its part of the setup before time 0.
  [[nodiscard]] bool is_ready() const;
  // Returns the velocity that replaces that of the movement phase, unless this rider steers.
  [[nodiscard]] std::optional<Point> get_velocity_override(double time_s) const;
  void react_to_view(double time_s, Instant scheduled_time) override;

 private:
  void plan_driver_actions();
  void plan_link_actions(ObjectId object, ObjectId parent, std::optional<double> detach_time_s);
  void track_vehicle();
  [[nodiscard]] bool should_be_mounted(double time_s);
  [[nodiscard]] std::optional<proto::Action> get_boarding_action() const;

  BotContext& context_;
  GroupSeat seat_;
  const CoupledGroups& settings_;
  const GeneratedGroup::Vehicle& vehicle_;
  RandomStream random_;
  double formation_time_s_;
  double dismount_time_s_;
  std::multimap<double, proto::Action> driver_actions_;  // By scenario time.
  double remount_rate_hz_ = 0;
  double remount_time_s_ = never_s;  // The start of the current or next remount.
  std::uint64_t last_sequence_ = 0;
  std::optional<ObjectState> last_vehicle_state_;
  Point vehicle_velocity_mps_;
};

}  // namespace nimbara::bench
