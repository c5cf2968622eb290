#include "operations/login/role_table.h"

namespace nimbara::login {

RoleObservation RoleTable::merge_observation(const std::string& subject,
                                             RoleObservation observation, WallTime now) {
  observation.time = std::min(observation.time, now);  // Another instance's clock may lead.
  const std::scoped_lock lock(mutex_);
  if (!entries_.contains(subject) && observation.time < complete_list_time_)
    return {.time = *complete_list_time_};
  RoleObservation& known = entries_[subject].observation;
  if (observation.time <= known.time) return known;
  detect_loss(subject, known, observation.roles, now);
  return known = std::move(observation);
}

void RoleTable::finish_complete_list(WallTime start_time, WallTime now) {
  const std::scoped_lock lock(mutex_);
  complete_list_time_ = start_time;
  std::erase_if(entries_, [&](const auto& entry) {
    const bool is_absent = entry.second.observation.time < start_time;
    if (is_absent) detect_loss(entry.first, entry.second.observation, std::nullopt, now);
    return is_absent;
  });
}

void RoleTable::erase_observations_before(WallTime time) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(entries_, [&](const auto& entry) { return entry.second.observation.time < time; });
}

std::optional<RoleObservation> RoleTable::find_observation(const std::string& subject) const {
  const std::scoped_lock lock(mutex_);
  if (const auto entry = entries_.find(subject); entry != entries_.end())
    return entry->second.observation;
  if (complete_list_time_) return RoleObservation{.time = *complete_list_time_};
  return std::nullopt;
}

void RoleTable::record_token(const std::string& subject, WallTime expiry_time) {
  const std::scoped_lock lock(mutex_);
  if (const auto entry = entries_.find(subject); entry != entries_.end())
    entry->second.token_expiry_time = expiry_time;
}

std::vector<std::string> RoleTable::list_token_holders(WallTime now) const {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> subjects;
  for (const auto& [subject, entry] : entries_) {
    if (now < entry.token_expiry_time) subjects.push_back(subject);
  }
  return subjects;
}

std::vector<RoleLoss> RoleTable::list_losses_before(WallTime time) const {
  const std::scoped_lock lock(mutex_);
  return {losses_.begin(), losses_.lower_bound({time, ""})};
}

void RoleTable::erase_loss(const RoleLoss& loss) {
  const std::scoped_lock lock(mutex_);
  losses_.erase(loss);
}

void RoleTable::detect_loss(const std::string& subject, const RoleObservation& former,
                            const std::optional<RoleNames>& roles, WallTime now) {
  if (!former.roles) return;
  if (settings_.is_admitted(former.roles) && !settings_.is_admitted(roles))
    losses_.insert({now, subject});
  for (const auto& [name, role] : settings_.roles) {
    if (!role.claims.empty() && former.roles->contains(name) && !(roles && roles->contains(name)))
      losses_.insert({now, subject, /*includes_claims=*/true});
  }
}

}  // namespace nimbara::login
