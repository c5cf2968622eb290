#pragma once

#include "core/time.h"

namespace nimbara::net {

struct MessageArrival {
  Instant time;  // When the kernel received the last packet of the read that completed the message.
  // False if the message may have arrived earlier: the read has later bytes, or no timestamp.
  bool is_exact = false;
};

}  // namespace nimbara::net
