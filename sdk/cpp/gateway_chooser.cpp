#include "gateway_chooser.h"

#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <exception>

#include "core/check.h"
#include "net/address.h"

namespace nimbara::sdk {
namespace {

bool is_loopback_address(const std::string& address) {
  try {
    return net::is_loopback(net::parse_address(address));
  } catch (const std::exception&) {
    return false;  // The dial reports a malformed address.
  }
}

std::string normalize_address(const std::string& text) {
  try {
    net::Address address = net::parse_address(text);
    boost::algorithm::to_lower(address.host);
    return net::format_address(address);
  } catch (const std::exception&) {
    return text;
  }
}

}  // namespace

GatewayChooser::GatewayChooser(Environment& environment,
                               const std::vector<std::string>& configured_addresses)
    : environment_(environment), configured_addresses_(configured_addresses) {
  NIMBARA_CHECK(!configured_addresses.empty(), "ClientOptions::gateway_addresses is empty");
  next_index_ = environment.draw_random_number() % configured_addresses.size();
}

// The token is never sent with less protection than the configured addresses give it. For a client
// on another machine, a loopback address is not the gateway's.
void GatewayChooser::install_advice(const proto::FromGateway::Advice& advice) {
  const auto is_secure = [](const std::string& address) { return address.starts_with("wss://"); };
  const bool allows_plaintext = !std::ranges::all_of(configured_addresses_, is_secure);
  const bool allows_loopback = std::ranges::any_of(configured_addresses_, is_loopback_address);
  advised_addresses_.clear();
  for (const std::string& address : advice.addresses()) {
    if (!allows_loopback && is_loopback_address(address)) continue;
    if (is_secure(address) || (allows_plaintext && address.starts_with("ws://"))) {
      advised_addresses_.push_back(get_configured_spelling(address));
    }
  }
}

std::string GatewayChooser::get_configured_spelling(const std::string& address) const {
  const auto entry =
      std::ranges::find(configured_addresses_, normalize_address(address), normalize_address);
  return entry == configured_addresses_.end() ? address : *entry;
}

void GatewayChooser::avoid_gateway(const std::string& address, Duration duration) {
  const Instant now = environment_.get_time();
  std::erase_if(avoidance_end_times_, [&](const auto& entry) { return entry.second <= now; });
  Instant& end_time = avoidance_end_times_[address];
  end_time = std::max(end_time, now + duration + draw_delay(duration / 2));
}

bool GatewayChooser::is_avoided(const std::string& address) const {
  const auto entry = avoidance_end_times_.find(address);
  return entry != avoidance_end_times_.end() && environment_.get_time() < entry->second;
}

std::optional<std::string> GatewayChooser::find_advised_gateway(const std::string& active) const {
  for (const std::string& address : advised_addresses_) {
    if (address != active && !is_avoided(address)) return address;
  }
  return std::nullopt;
}

bool GatewayChooser::is_swap_advised(const std::string& active, const std::string& standby) const {
  return find_advised_gateway(active) == standby &&
         std::ranges::find(advised_addresses_, standby) <
             std::ranges::find(advised_addresses_, active);
}

bool GatewayChooser::has_alternative(const std::string& active) const {
  return configured_addresses_.size() > 1 ||
         std::ranges::any_of(advised_addresses_,
                             [&](const auto& address) { return address != active; });
}

// A first standby is a random one of the other gateways, so that the clients of a failed gateway
// spread over the rest. Avoided gateways get their turn too, because all others may be gone.
std::string GatewayChooser::choose_address(const std::string& active, bool is_retry) {
  if (std::optional<std::string> address = find_advised_gateway(active)) return *std::move(address);
  const std::vector<std::string> addresses = collect_addresses();
  const auto active_index =
      static_cast<std::size_t>(std::ranges::find(addresses, active) - addresses.begin());
  std::size_t index = next_index_ % addresses.size();
  if (active_index < addresses.size() && (!is_retry || index == active_index)) {
    const std::size_t offset =
        is_retry ? 0 : environment_.draw_random_number() % (addresses.size() - 1);
    index = (active_index + 1 + offset) % addresses.size();
  }
  next_index_ = (index + 1) % addresses.size();
  return addresses[index];
}

std::optional<std::string> GatewayChooser::choose_other_address(
    const std::vector<std::string>& excluded_addresses) {
  const std::vector<std::string> addresses = collect_addresses();
  for (std::size_t count = 0; count < addresses.size(); ++count) {
    const std::string& address = addresses[next_index_++ % addresses.size()];
    if (std::ranges::count(excluded_addresses, address) == 0) return address;
  }
  return std::nullopt;
}

std::vector<std::string> GatewayChooser::collect_addresses() const {
  std::vector<std::string> addresses = configured_addresses_;
  for (const std::string& address : advised_addresses_) {
    if (std::ranges::count(addresses, address) == 0) addresses.push_back(address);
  }
  return addresses;
}

Duration GatewayChooser::draw_delay(Duration limit) {
  return Duration(environment_.draw_random_number() % static_cast<std::uint64_t>(limit.count()));
}

}  // namespace nimbara::sdk
