// Whether a building or a closed door is between an actor and its target.
#pragma once

#include "tools/checker/evidence/effects.h"

namespace nimbara::bench {

// `uncertain` if the actor's node may have known a door in either state.
enum class Obstruction : std::uint8_t { none, uncertain, certain };

// Returns the corners of a closed door, relative to its position.
[[nodiscard]] std::pair<Vector3, Vector3> get_door_offsets(const SavedDetails& door);

class DoorIndex {
 public:
  // Call it with each position that a door gets. Its earlier entries stay.
  void add_door(ObjectId door, Vector3 position);
  // Returns at least the doors that can reach into the rectangle that the two positions span.
  [[nodiscard]] std::set<ObjectId> find_doors(Vector3 first, Vector3 second) const;

 private:
  HashMap<Cell, std::set<ObjectId>> cells_;
};

// From an actor to its target; for a door, to the nearest point of that, which on a level is at
// its base.
class SightLine {
 public:
  SightLine(const ObjectSnapshot& actor, const ObjectSnapshot& target, bool has_level);
  // With `is_body_path` it is the way of a body's feet, and crosses all that the core touches.
  SightLine(InstanceId instance, Vector3 start, Vector3 end, bool is_body_path = false)
      : instance_(instance), start_(start), end_(end), is_body_path_(is_body_path) {}

  [[nodiscard]] Vector3 get_start() const { return start_; }
  [[nodiscard]] Vector3 get_end() const { return end_; }
  [[nodiscard]] bool crosses_building(const proto::WorldDefinition& definition) const;
  [[nodiscard]] bool crosses_closed_door(const ObjectSnapshot& door) const;

 private:
  // The solid includes its minimum faces. One that contains an end of the line does not count.
  [[nodiscard]] bool crosses_solid(Vector3 min, Vector3 max) const;

  InstanceId instance_;
  Vector3 start_;
  Vector3 end_;
  bool is_body_path_ = false;
};

}  // namespace nimbara::bench
