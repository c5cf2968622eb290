// The bans and the removals from the allowlist that follow the time of a restore. A restore undoes
// the damage that a player has done, and must not let that player back in.
#pragma once

#include <map>

#include "operations/history/follower/city_state.h"
#include "protocol/user.pb.h"

namespace nimbara::backup {

struct AccessRestriction {
  void restrict_access(proto::Access& access) const;

  std::int64_t ban_expiry_us = 0;  // 0 if the account has no later ban.
  std::string ban_reason;
  bool revokes_allowlisting = false;
  // Upper bounds of the times of the ban and of the removal; 0 if unknown.
  std::int64_t ban_time_us = 0;
  std::int64_t removal_time_us = 0;
};

// All are by the key of a user's character 1, even if that is lost.
using AccessTable = std::map<std::string, proto::Access>;
using AccessRestrictions = std::map<std::string, AccessRestriction>;
// In the order in which they were issued.
using PendingCommands = std::map<std::string, std::vector<proto::StaffCommand>>;

// `edit` returns whether it has changed a row, and so does the function. It drops empty rows.
bool edit_user_rows(proto::ShardState& state, const std::function<bool(proto::UserRow&)>& edit);
// Returns the Access and the UserState of each character that has an account's key.
[[nodiscard]] std::map<ObjectId, proto::ControllerState> read_user_copies(
    const history::CityState& state);
// Returns the bans, unbans and allowlist commands for registered users that shard 0 has yet to
// apply.
[[nodiscard]] PendingCommands list_pending_commands(const history::CityState& state);
// Their messages stay, so that the commands get their outcomes. `directory` is shard 0.
void apply_pending_commands(const PendingCommands& commands, const Authority& directory,
                            proto::ShardState& state);

// Returns the accounts that have a ban, expired or not, or are or were allowlisted. It includes the
// effect of the staff commands that are saved, but are not applied.
[[nodiscard]] AccessTable read_access_table(const history::CityState& state);
// Returns what `later` forbids at `now_us`, and `restored` permits.
[[nodiscard]] AccessRestrictions find_restrictions(const AccessTable& restored,
                                                   const AccessTable& later, std::int64_t now_us);
// Also marks every ban and removal as inherited at cut_time_us, unless an earlier restore has.
// `directory` is shard 0.
void apply_restrictions(const AccessRestrictions& restrictions, const Authority& directory,
                        std::int64_t cut_time_us, proto::ShardState& state);

}  // namespace nimbara::backup
