#include "tools/remote/shared_file.h"

#include <fstream>
#include <thread>

#include "core/time.h"
#include "tools/harness/interruption.h"

namespace nimbara::bench {

void publish_file(const std::filesystem::path& path, std::string_view contents) {
  const std::string partial_path = path.string() + ".partial";
  std::ofstream file(partial_path, std::ios::binary);
  if (!(file << contents << std::flush)) {
    throw std::system_error(errno, std::generic_category(), "cannot write " + partial_path);
  }
  std::filesystem::rename(partial_path, path);
}

std::string wait_for_file(const std::filesystem::path& path) {
  while (!std::filesystem::exists(path)) {
    throw_if_interrupted();
    std::this_thread::sleep_for(20ms);
  }
  std::string contents(std::filesystem::file_size(path), '\0');
  if (!std::ifstream(path, std::ios::binary).read(contents.data(), std::ssize(contents))) {
    throw std::system_error(errno, std::generic_category(), "cannot read " + path.string());
  }
  return contents;
}

}  // namespace nimbara::bench
