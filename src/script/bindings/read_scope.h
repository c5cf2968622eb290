// What a script reads besides the objects that it names.
#pragma once

#include <string>
#include <variant>

#include "objects/object.h"
#include "protocol/game.pb.h"

namespace nimbara::script {

// The arguments of find_nearby.
struct Search {
  Pose center;
  double radius_m = 0;
  proto::Kind kind = proto::KIND_UNKNOWN;  // Any kind.
  std::string type_name;                   // If it is empty, any type.

  [[nodiscard]] bool is_near(const Pose& pose) const;
  [[nodiscard]] bool finds_object(const Object& object) const;
  // Returns whether both could find one object.
  [[nodiscard]] bool overlaps(const Search& other) const;
};

// A search, or the name of a world field.
using ReadScope = std::variant<Search, std::string>;

// Returns infinity for poses in different instances.
[[nodiscard]] double get_distance_m(const Pose& first, const Pose& second);

}  // namespace nimbara::script
