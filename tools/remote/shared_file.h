// Files through which the steps of a rehearsal wait for each other. Whoever starts the steps copies
// them between the machines.
#pragma once

#include <filesystem>
#include <string>

namespace nimbara::bench {

// The file appears only when it is complete. Throws std::system_error.
void publish_file(const std::filesystem::path& path, std::string_view contents);

// Returns the contents once the file exists. Throws std::runtime_error after a signal.
[[nodiscard]] std::string wait_for_file(const std::filesystem::path& path);

}  // namespace nimbara::bench
