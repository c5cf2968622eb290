// The access that the files after a restore's cut have withdrawn.
//
// A directory may go on with the files of a restored cluster. That cluster lacks what was granted
// after its own cut, so a missing grant is a withdrawal only between two files of one cluster,
// or if the account, the staff log or the history has the withdrawal.
#pragma once

#include "operations/backup/backup_set.h"
#include "operations/backup/console_copy.h"
#include "operations/backup/later_restrictions.h"
#include "operations/console/members.h"
#include "operations/history/service/erasure_list.h"

namespace nimbara::backup {

struct MemberChanges {
  std::vector<std::string> revoked_names;
  std::vector<std::string>
      narrowed_names;  // The names of the integrations that have lost a part of the scope.
};

// In both, `cut` is a manifest of the restored chain. An erased user has no restriction.
[[nodiscard]] AccessRestrictions find_later_restrictions(storage::FileSystem& file_system,
                                                         const storage::Path& console_directory,
                                                         const std::vector<BackupChain>& chains,
                                                         const proto::BackupManifest& cut,
                                                         const history::CityState& restored_state,
                                                         std::int64_t cut_time_us,
                                                         const history::ErasureList& erasures);
[[nodiscard]] MemberChanges restrict_members(storage::FileSystem& file_system,
                                             const std::vector<BackupChain>& chains,
                                             const proto::BackupManifest& cut,
                                             const storage::Path& console_directory);

}  // namespace nimbara::backup
