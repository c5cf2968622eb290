#include "tools/bots/degraded_link.h"

#include <cmath>

namespace nimbara::bench {
namespace {

constexpr std::size_t packet_byte_count = 1'460;
constexpr double healthy_round_trip_ms = 1;

// The next packet of the same write reveals a loss at once, so its repair takes one round trip.
double draw_repair_delay_ms(const Fault& fault, std::size_t byte_count, RandomStream& random) {
  const double loss_probability = fault.loss_percent / 100;
  const double direction_count = fault.direction == PartitionDirection::both ? 2 : 1;
  const double round_trip_ms =
      healthy_round_trip_ms + direction_count * (fault.delay_ms + fault.jitter_ms / 2);
  if (random.draw_boolean(loss_probability)) return round_trip_ms + loss_detection_delay_ms;
  const std::size_t earlier_packet_count = byte_count / packet_byte_count;
  const double delivery_probability = std::pow(1 - loss_probability, earlier_packet_count);
  return random.draw_boolean(delivery_probability) ? 0 : round_trip_ms;
}

}  // namespace

void DegradedLink::add_fault(const Fault& fault) {
  const std::scoped_lock lock(mutex_);
  faults_.push_back(&fault);
  has_faults_ = true;
}

void DegradedLink::remove_fault(const Fault& fault) {
  const std::scoped_lock lock(mutex_);
  faults_.erase(std::ranges::find(faults_, &fault));
  has_faults_ = !faults_.empty();
}

Duration DegradedLink::draw_delay(std::size_t byte_count) {
  if (!has_faults_) return {};
  const std::scoped_lock lock(mutex_);
  double delay_ms = 0;
  for (const Fault* fault : faults_) {
    delay_ms += fault->delay_ms + random_.draw_uniform({0, fault->jitter_ms});
    delay_ms += draw_repair_delay_ms(*fault, byte_count, random_);
  }
  return from_seconds(delay_ms / 1'000);
}

}  // namespace nimbara::bench
