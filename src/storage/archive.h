// A replica's part of the archive. A replica that returns with an older copy of its data directory
// uses the names of archived files again, and none of those may be lost. They move to a branch: a
// directory beside the replica's, whose name has the suffix .NUMBER.
#pragma once

#include "storage/file_system.h"

namespace nimbara::storage {

// Moves the files that do not precede those of `data_directory` to a new branch, if the archive has
// a segment that `data_directory` has with other contents, or has yet to seal.
void move_diverged_files(FileSystem& file_system, const Path& data_directory,
                         const Path& replica_archive);

// Writes the file `name` durably. An existing one with other contents moves to a new branch.
void write_archive_file(FileSystem& file_system, const Path& replica_archive, const Path& name,
                        std::string_view bytes);

}  // namespace nimbara::storage
