// Plants a bug in every process that the test starts during this object's lifetime.
#pragma once

#include <cstdlib>

namespace nimbara {

// Create it before any other thread, and only if can_plant_bugs.
class PlantedBugVariable {
 public:
  explicit PlantedBugVariable(const char* bug_name) { ::setenv(variable_name, bug_name, 1); }
  ~PlantedBugVariable() { ::unsetenv(variable_name); }
  PlantedBugVariable(const PlantedBugVariable&) = delete;
  PlantedBugVariable& operator=(const PlantedBugVariable&) = delete;

 private:
  static constexpr const char* variable_name = "NIMBARA_PLANTED_BUG";
};

}  // namespace nimbara
