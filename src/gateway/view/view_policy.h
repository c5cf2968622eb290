// The view contract with the gateway's margins. Distances are in view units.
#pragma once

#include <cstdint>

#include "core/geometry.h"
#include "core/time.h"
#include "protocol/codec/view_sections.h"
#include "protocol/object.pb.h"

namespace nimbara::gateway {

struct ViewPolicy {
  using Tier = Viewpoint::Tier;

  ViewPolicy() = default;
  explicit ViewPolicy(const proto::WorldDefinition& definition);

  [[nodiscard]] const Tier& get_tier(bool is_coarse) const { return is_coarse ? far : mid; }

  std::uint64_t definition_version = 0;  // Counted by the gateway; a client's definition has none.
  Rectangle bounds;                      // The bounds of the world, in quanta.
  Duration slot_duration = 50ms;
  float near_radius = 0;
  // Added to the near set's radius: objects of another partition may be one step ahead or behind.
  float near_margin = 0;
  std::uint32_t near_object_count = 0;
  Tier mid;
  Tier far;
  std::uint64_t mid_period = 1;  // Slots between two visits of an object outside the near set.
  std::uint64_t far_period = 1;  // A multiple of mid_period.
  std::uint64_t discovery_period = 1;  // The most slots between two searches for entering objects.
};

}  // namespace nimbara::gateway
