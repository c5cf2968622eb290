// Chooses listen ports that no outgoing connection can take before a server has started.
#pragma once

#include <cstdint>
#include <vector>

namespace nimbara {

// Returns the ports from 10,240 on outside the given range, or all of them if it leaves too few.
[[nodiscard]] std::vector<std::uint16_t> list_listen_ports(unsigned first_ephemeral_port,
                                                           unsigned last_ephemeral_port);

// Returns one of those for this machine's ephemeral range that is free on loopback now, and that
// this process has not returned before, nor another in the last minute. Thread-safe.
[[nodiscard]] std::uint16_t find_free_port();

}  // namespace nimbara
