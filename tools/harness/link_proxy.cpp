#include "tools/harness/link_proxy.h"

namespace nimbara::bench {
namespace {

bool is_peer(PartitionPeers peers, ProcessId id) {
  return peers == PartitionPeers::all ||
         id.role == (peers == PartitionPeers::gateways ? Role::gateway : Role::replica);
}

}  // namespace

std::vector<DirectedLink> list_affected_links(const Fault& fault,
                                              const std::vector<ProcessId>& targets,
                                              const std::vector<ProcessId>& all_processes) {
  std::vector<DirectedLink> links;
  for (const ProcessId peer : all_processes) {
    if (!is_peer(fault.peers, peer) || std::ranges::count(targets, peer) > 0) continue;
    for (const ProcessId target : targets) {
      if (fault.direction != PartitionDirection::inbound) links.push_back({target, peer});
      if (fault.direction != PartitionDirection::outbound) links.push_back({peer, target});
    }
  }
  return links;
}

LinkProxy::LinkProxy(std::vector<std::string> replica_addresses, std::uint64_t seed)
    : replica_addresses_(std::move(replica_addresses)), seed_(seed) {}

std::map<std::string, std::string> LinkProxy::get_dial_overrides(ProcessId dialer) {
  const std::scoped_lock lock(mutex_);
  std::map<std::string, std::string>& overrides = overrides_[dialer];
  for (std::size_t index = overrides.size(); index < replica_addresses_.size(); ++index) {
    const ProcessId replica{Role::replica, index};
    overrides[replica_addresses_[index]] =
        proxy_.add_route({replica_addresses_[index], make_direction({dialer, replica}),
                          make_direction({replica, dialer})});
  }
  return overrides;
}

void LinkProxy::block_links(const std::vector<DirectedLink>& links) {
  const std::scoped_lock lock(mutex_);
  for (const DirectedLink& link : links) ++block_counts_[link];
}

void LinkProxy::unblock_links(const std::vector<DirectedLink>& links) {
  const std::scoped_lock lock(mutex_);
  for (const DirectedLink& link : links) --block_counts_[link];
}

DegradedLink& LinkProxy::get_degraded_link(DirectedLink link) {
  const RandomStream random(
      seed_, "link:" + get_process_name(link.sender) + ":" + get_process_name(link.receiver));
  const std::scoped_lock lock(mutex_);
  return degraded_links_.try_emplace(link, random).first->second;
}

ProxyDirection LinkProxy::make_direction(DirectedLink link) {
  const auto is_blocked = [this, link] {
    const std::scoped_lock lock(mutex_);
    return block_counts_[link] > 0;
  };
  return {.is_blocked = is_blocked,
          .draw_delay = std::bind_front(&DegradedLink::draw_delay, &get_degraded_link(link))};
}

}  // namespace nimbara::bench
