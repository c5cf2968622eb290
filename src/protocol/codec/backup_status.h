// The text with which the status and the console describe the continuous backup.
#pragma once

#include <string>

#include "protocol/peer.pb.h"

namespace nimbara {

// Returns whether the backup has an error, or is older than the alert NimbaraBackupOutdated allows.
[[nodiscard]] bool has_backup_problem(const proto::BackupStatus& status);
// Returns a text such as "4 s old in the bucket".
[[nodiscard]] std::string describe_backup(const proto::BackupStatus& status);

}  // namespace nimbara
