// A loopback TCP proxy in each link to a replica, which can block or delay either direction.
#pragma once

#include <map>
#include <mutex>
#include <string>
#include <vector>

#include "operations/launcher/process_id.h"
#include "tools/bots/degraded_link.h"
#include "tools/harness/tcp_proxy.h"
#include "tools/scenario/scenario.h"

namespace nimbara::bench {

struct DirectedLink {
  ProcessId sender;
  ProcessId receiver;
  auto operator<=>(const DirectedLink&) const = default;
};

// Returns the directions that a network fault affects between `targets` and `all_processes`.
[[nodiscard]] std::vector<DirectedLink> list_affected_links(
    const Fault& fault, const std::vector<ProcessId>& targets,
    const std::vector<ProcessId>& all_processes);

// A blocked direction delivers neither data nor a close. Its data arrives after the block ends, as
// TCP would retransmit it. Thread-safe; it forwards on a thread of its own.
class LinkProxy {
 public:
  LinkProxy(std::vector<std::string> replica_addresses, std::uint64_t seed);

  // Returns ProcessOptions::dial_overrides for `dialer`; the same ones on each call.
  [[nodiscard]] std::map<std::string, std::string> get_dial_overrides(ProcessId dialer);
  // Blocks are counted, so faults may overlap.
  void block_links(const std::vector<DirectedLink>& links);
  void unblock_links(const std::vector<DirectedLink>& links);
  [[nodiscard]] DegradedLink& get_degraded_link(DirectedLink link);

 private:
  [[nodiscard]] ProxyDirection make_direction(DirectedLink link);

  const std::vector<std::string> replica_addresses_;
  const std::uint64_t seed_;
  std::recursive_mutex mutex_;
  std::map<ProcessId, std::map<std::string, std::string>> overrides_;
  std::map<DirectedLink, int> block_counts_;
  std::map<DirectedLink, DegradedLink> degraded_links_;
  TcpProxy proxy_;  // Last, so that its thread stops first.
};

}  // namespace nimbara::bench
