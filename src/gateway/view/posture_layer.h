// The postures that one client has of the characters around it.
#pragma once

#include "gateway/view/base_layer.h"

namespace nimbara::gateway {

class PostureLayer {
 public:
  // Appends those within `radius` that are new or have changed since the previous call.
  // `sent_center` is the client's viewpoint. Both are in view units.
  void write_postures(const FrameScope& scope, float radius, Vector3 sent_center,
                      std::string& bytes);

 private:
  std::vector<std::uint64_t> versions_;  // The versions of the previous call's entries; ascending.
};

}  // namespace nimbara::gateway
