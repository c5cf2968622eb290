#include "gateway/connection/account_connections.h"

#include <algorithm>

namespace nimbara::gateway {

std::unique_ptr<AccountConnections::Registration> AccountConnections::add_connection(
    ConnectionId connection, const std::string& account, std::uint64_t login_epoch,
    std::size_t limit, Instant now) {
  auto registration = std::make_unique<Registration>(*this, connection, account, login_epoch, now);
  const std::scoped_lock lock(mutex_);
  std::vector<Registration*>& registrations = registrations_[account];
  registrations.push_back(registration.get());
  if (registrations.size() <= limit) return registration;
  const auto oldest = std::ranges::min_element(registrations, {}, [](const Registration* entry) {
    return std::pair(entry->login_epoch.load(), entry->receive_time.load());
  });
  (*oldest)->is_displaced = true;
  registration->displaced_connection = (*oldest)->connection;
  registrations.erase(oldest);
  return registration;
}

void AccountConnections::remove_registration(const Registration& registration) {
  const std::scoped_lock lock(mutex_);
  const auto entry = registrations_.find(registration.account);
  if (entry == registrations_.end()) return;
  std::erase(entry->second, &registration);
  if (entry->second.empty()) registrations_.erase(entry);
}

}  // namespace nimbara::gateway
