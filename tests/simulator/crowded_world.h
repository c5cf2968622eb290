// The world of a random run: a crowd with shops, containers, doors and vehicles, amid NPCs. Its
// center is a corner of four feed cells, and lies on the border or the corner of the districts.
#pragma once

#include <array>

#include "core/geometry.h"
#include "protocol/record.pb.h"

namespace nimbara {

inline constexpr const char* stack_type_name = "water";
// Each takes {a character, an integer from 0 to 3, x, y}, and counts its successes in the actor's
// field of the same name.
inline constexpr std::array script_action_names{
    "trade", "send_gift", "start_timer", "create_sign", "delete_sign", "summon", "tag_item"};
// Likewise, in a world with has_rooms. A character's field `room` has the id of its one instance.
inline constexpr std::array room_action_names{"create_room", "visit_room", "delete_room"};
// The keys that create_sign and tag_item claim.
inline constexpr std::array claimed_keys{"sign0", "sign1", "sign2", "sign3",
                                         "tag0",  "tag1",  "tag2",  "tag3"};
inline constexpr const char* open_channel_name = "radio";

[[nodiscard]] bool has_stack_type(const proto::ObjectData& data);

class CrowdedWorld {
 public:
  CrowdedWorld(std::uint64_t seed, std::size_t shard_count);

  [[nodiscard]] const proto::CreateWorld& get_record() const { return record_; }
  // Returns whether scripts create and delete instances.
  [[nodiscard]] bool has_rooms() const {
    return !record_.definition().instance_templates().empty();
  }
  [[nodiscard]] Pose make_crowd_pose(std::uint64_t random_number) const;
  // Anywhere in the city, which with several shards may be wider than twice district_margin.
  [[nodiscard]] Pose make_outlying_pose(std::uint64_t random_number) const;

 private:
  [[nodiscard]] Pose make_centered_pose(std::uint64_t random_number, std::uint64_t side_m) const;

  std::uint64_t city_side_m_ = 256;
  std::uint64_t crowd_side_m_ = 24;
  proto::CreateWorld record_;
};

}  // namespace nimbara
