// The postures that one client has of the characters around it.
#pragma once

#include "gateway/view/base_layer.h"

namespace nimbara::gateway {

class PostureLayer {
 public:
  // Appends those within `radius` that are new or have changed since the previous call.
  // `radius` is in view units.
  void write_postures(const FrameScope& scope, float radius, std::string& bytes);
  // Makes the next call repeat every posture. A client ignores those of the objects that it lacks.
  void reset_postures() { versions_.clear(); }

 private:
  std::vector<std::uint64_t> versions_;  // The versions of the previous call's entries; ascending.
};

}  // namespace nimbara::gateway
