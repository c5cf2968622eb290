// Finds an unwritable --archive-directory at a replica's start. Otherwise every replica of a log
// would exit at about the same time, at its first trim.
#pragma once

#include "storage/data_directory.h"

namespace nimbara::cli {

// Throws std::runtime_error if the replica can't create files in its archive. A hung file system
// only causes a warning, since a replica serves while its archive hangs.
void check_archive_directory(const storage::StorageOptions& options);

}  // namespace nimbara::cli
