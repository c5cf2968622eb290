// The delay that degrade_network faults add to one direction of a TCP link.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "core/time.h"
#include "tools/scenario/random_stream.h"

namespace nimbara::bench {

// A sender detects the loss of its last packet when a later message is acknowledged, and messages
// are about a tick apart.
inline constexpr double loss_detection_delay_ms = 50;

// Thread-safe.
class DegradedLink {
 public:
  explicit DegradedLink(const RandomStream& random) : random_(random) {}

  // Faults may overlap, and their delays add up. `fault` must outlive its removal.
  void add_fault(const Fault& fault);
  void remove_fault(const Fault& fault);
  // Returns the delay of one write of `byte_count` bytes. The caller keeps the writes in order.
  [[nodiscard]] Duration draw_delay(std::size_t byte_count);

 private:
  std::atomic<bool> has_faults_ = false;
  std::mutex mutex_;  // Guards the members below.
  RandomStream random_;
  std::vector<const Fault*> faults_;
};

// The links between one gateway and all its clients.
struct ClientLinks {
  ClientLinks(std::uint64_t seed, std::size_t gateway_index)
      : uplink({seed, "gateway_uplink", gateway_index}),
        downlink({seed, "gateway_downlink", gateway_index}) {}

  DegradedLink uplink;
  DegradedLink downlink;
};

using ClientLinksByAddress = std::map<std::string, ClientLinks>;

}  // namespace nimbara::bench
