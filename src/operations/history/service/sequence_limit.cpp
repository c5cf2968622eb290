#include "operations/history/service/sequence_limit.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <fstream>

#include "storage/files.h"
#include "storage/posix_file_system.h"

namespace nimbara::history {
namespace {

constexpr std::uint64_t reserved_sequence_count = 1U << 16U;
constexpr std::uint64_t max_limit = std::uint64_t{1} << 53U;  // Cursors are numbers in JSON.

std::uint64_t read_limit(const std::filesystem::path& file) {
  if (!std::filesystem::exists(file)) return 0;
  if (std::uint64_t limit = 0; std::ifstream(file) >> limit && limit < max_limit) return limit;
  spdlog::warn("{} is ignored, because it has no readable number below {}", file.string(),
               max_limit);
  return 0;
}

}  // namespace

SequenceLimit::SequenceLimit(std::filesystem::path file)
    : file_(std::move(file)), initial_limit_(read_limit(file_)) {}

void SequenceLimit::reserve_sequence(std::uint64_t sequence) {
  if (sequence < limit_) return;
  limit_ = sequence + reserved_sequence_count;
  try {
    storage::PosixFileSystem file_system;
    storage::write_file_atomically(file_system, file_, fmt::format("{}\n", limit_));
  } catch (const std::runtime_error& error) {
    spdlog::warn("{}; a rebuilt history will depend on the wall clock", error.what());
  }
}

}  // namespace nimbara::history
