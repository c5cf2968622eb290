#include "gateway/view/view_policy.h"

#include <algorithm>

#include "protocol/codec/conversions.h"

namespace nimbara::gateway {
namespace {

constexpr double near_margin_m = 1.5;
constexpr double entry_margin_m = 4;
constexpr double exit_margin_m = 10;
constexpr Duration discovery_interval = 200ms;  // The contract allows 250 ms for an entry.

float convert_length(double meters) { return static_cast<float>(meters * view_units_per_meter); }

ViewPolicy::Tier make_tier(double radius_m) {
  return {convert_length(radius_m + entry_margin_m), convert_length(radius_m + exit_margin_m)};
}

}  // namespace

ViewPolicy::ViewPolicy(const proto::WorldDefinition& definition)
    : bounds(from_proto(definition.bounds())) {
  const proto::ViewContract& view = definition.view();
  slot_duration = Duration(1s) / std::max(1U, definition.tick_hz());
  near_radius = convert_length(view.near_radius_m());
  near_margin = convert_length(near_margin_m);
  near_object_count = view.near_object_count();
  const double mid_radius_m = std::max(view.near_radius_m(), view.mid_radius_m());
  mid = make_tier(mid_radius_m);
  far = make_tier(std::max(mid_radius_m, view.far_radius_m()));
  mid_period = std::max(1U, std::min(view.mid_interval_ticks(), view.far_interval_ticks()));
  far_period = std::max(mid_period, view.far_interval_ticks() / mid_period * mid_period);
  discovery_period = std::max<std::uint64_t>(1, discovery_interval / slot_duration);
}

}  // namespace nimbara::gateway
