// The shops, containers, doors and vehicles of a run, for bots that don't decode their views.
#pragma once

#include <atomic>
#include <optional>
#include <vector>

#include "core/containers.h"
#include "tools/bots/shared_array.h"
#include "tools/world/world_generator.h"

namespace nimbara::bench {

// What a bot knows about the possible target of an action.
struct Target {
  ObjectId id{};
  proto::Kind kind = proto::KIND_UNKNOWN;
  Point position;
  bool is_coupled = false;  // Set only for a character.
  int rider_count = 0;
  int seat_count = 0;
};

// A Point that one thread writes while others read it.
class AtomicPoint {
 public:
  void store(Point point) {
    value_.store({static_cast<float>(point.x), static_cast<float>(point.y)},
                 std::memory_order_relaxed);
  }
  [[nodiscard]] Point load() const {
    const Coordinates coordinates = value_.load(std::memory_order_relaxed);
    return {coordinates.x, coordinates.y};
  }
  [[nodiscard]] bool is_within(Point center, double radius_m) const {
    const Point point = load();
    const double x_m = point.x - center.x;
    const double y_m = point.y - center.y;
    return x_m * x_m + y_m * y_m <= radius_m * radius_m;
  }

 private:
  struct Coordinates {
    float x;
    float y;
  };
  std::atomic<Coordinates> value_{};
};

// Starts with the generated world, and the bots publish the changes of their own groups. It lacks
// the objects that are created later. Thread-safe.
class TargetIndex {
 public:
  explicit TargetIndex(const GeneratedWorld& world);

  [[nodiscard]] std::optional<Target> find_target(ObjectId id) const;
  [[nodiscard]] std::vector<Target> list_targets(proto::Kind kind, Point center,
                                                 double radius_m) const;
  // Requires that the index has `id`.
  [[nodiscard]] Point get_velocity(ObjectId id) const;

  // These ignore an `id` that the index lacks.
  void publish_position(ObjectId id, Point position);
  void publish_velocity(ObjectId id, Point velocity_mps);
  void add_riders(ObjectId id, int rider_count_change);

 private:
  struct Entry {
    ObjectId id{};
    proto::Kind kind = proto::KIND_UNKNOWN;
    int seat_count = 0;
    std::atomic<int> rider_count = 0;
    AtomicPoint velocity_mps;
  };

  explicit TargetIndex(const std::vector<const proto::Object*>& objects);

  [[nodiscard]] Target make_target(std::size_t index) const;

  SharedArray<Entry> entries_;          // Ordered by kind.
  SharedArray<AtomicPoint> positions_;  // Parallel to entries_, and compact for linear searches.
  HashMap<ObjectId, std::size_t> indexes_by_id_;
};

}  // namespace nimbara::bench
