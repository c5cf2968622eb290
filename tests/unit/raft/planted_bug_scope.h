// Plants a bug for the lifetime of the object.
#pragma once

#include "core/planted_bugs.h"

namespace nimbara::raft {

class PlantedBugScope {
 public:
  explicit PlantedBugScope(std::string_view name) { plant_bug(name); }
  PlantedBugScope(const PlantedBugScope&) = delete;
  PlantedBugScope& operator=(const PlantedBugScope&) = delete;
  ~PlantedBugScope() { plant_bug(""); }
};

}  // namespace nimbara::raft
