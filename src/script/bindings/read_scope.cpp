#include "script/bindings/read_scope.h"

#include "game/transaction/content.h"
#include "game/transaction/objects.h"

namespace nimbara::script {

bool Search::is_near(const Pose& pose) const { return get_distance_m(center, pose) <= radius_m; }

bool Search::finds_object(const Object& object) const {
  return (object.layers & proto::LAYER_FINE) != 0 && is_near(object.pose) &&
         (kind == proto::KIND_UNKNOWN || game::get_kind(object) == kind) &&
         (type_name.empty() || game::get_type_name(object) == type_name);
}

bool Search::overlaps(const Search& other) const {
  return get_distance_m(center, other.center) <= radius_m + other.radius_m &&
         (kind == proto::KIND_UNKNOWN || other.kind == proto::KIND_UNKNOWN || kind == other.kind) &&
         (type_name.empty() || other.type_name.empty() || type_name == other.type_name);
}

double get_distance_m(const Pose& first, const Pose& second) {
  return first.instance == second.instance
             ? to_meters(get_distance(first.position, second.position))
             : HUGE_VAL;
}

}  // namespace nimbara::script
