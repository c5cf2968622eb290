// A link that delays and drops IP packets, so that the kernel's own TCP recovers from the loss.
#pragma once

#include <string>
#include <thread>

#include "core/time.h"

namespace nimbara::bench {

// Moves the calling thread, with its later threads and children, into a new network namespace.
// There a connection to remote_host reaches a listener on local_host, through a TUN device.
class LossyLink {
 public:
  static constexpr auto local_host = "10.63.0.1";
  static constexpr auto remote_host = "10.63.0.2";

  // loss_fraction applies to each direction. Throws std::system_error without CAP_SYS_ADMIN.
  // An empty congestion_control keeps the machine's.
  LossyLink(Duration round_trip, double loss_fraction, const std::string& congestion_control);

 private:
  std::jthread thread_;
};

}  // namespace nimbara::bench
