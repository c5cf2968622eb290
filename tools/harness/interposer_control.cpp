#include "tools/harness/interposer_control.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <vector>

// The library is part of the executable, so that `nimbara bench` needs no other file.
asm(R"(.pushsection .rodata
nimbara_interposer_start: .incbin ")" INTERPOSER_LIBRARY R"("
nimbara_interposer_end: .popsection)");
extern "C" [[gnu::visibility("hidden")]] const char nimbara_interposer_start[];
extern "C" [[gnu::visibility("hidden")]] const char nimbara_interposer_end[];

namespace nimbara::bench {
namespace {

namespace fs = std::filesystem;
using interposer::Controls;
using interposer::UndoHeader;

void require_success(bool has_succeeded, const std::string& operation) {
  if (!has_succeeded) throw std::system_error(errno, std::generic_category(), operation);
}

// A file in memory also works where the run directory is mounted noexec, or has a space in its
// path, which LD_PRELOAD can't quote.
std::string create_library_file() {
  const int descriptor = ::memfd_create("nimbara-interposer", MFD_CLOEXEC);
  // NOLINTNEXTLINE(clang-analyzer-security.PointerSub): both labels delimit one array.
  const ssize_t byte_count = nimbara_interposer_end - nimbara_interposer_start;
  require_success(::write(descriptor, nimbara_interposer_start, byte_count) == byte_count,
                  "cannot create the interposer library");
  return fmt::format("/proc/{}/fd/{}", ::getpid(), descriptor);
}

std::shared_ptr<Controls> map_controls(const fs::path& path) {
  const int descriptor = ::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR);
  require_success(::ftruncate(descriptor, sizeof(Controls)) == 0, "cannot create " + path.string());
  void* address =
      ::mmap(nullptr, sizeof(Controls), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  ::close(descriptor);
  require_success(address != MAP_FAILED, "cannot map " + path.string());
  return {static_cast<Controls*>(address),
          [](Controls* controls) { ::munmap(controls, sizeof(Controls)); }};
}

// An incomplete last record belongs to a write that never started.
std::vector<std::pair<UndoHeader, std::string>> read_undo_records(const fs::path& path) {
  std::vector<std::pair<UndoHeader, std::string>> records;
  std::ifstream file(path, std::ios::binary);
  for (UndoHeader header; file.read(reinterpret_cast<char*>(&header), sizeof header);) {
    std::string bytes(header.byte_count, '\0');
    if (file.read(bytes.data(), std::ssize(bytes))) records.emplace_back(header, std::move(bytes));
  }
  return records;
}

// Returns the number of reverted writes.
std::size_t revert_writes(const fs::path& path, const fs::path& undo_directory) {
  struct stat status {};
  require_success(::stat(path.c_str(), &status) == 0, "stat " + path.string());
  const auto records = read_undo_records(undo_directory / std::to_string(status.st_ino));
  if (records.empty()) return 0;
  std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
  for (auto record = records.rbegin(); record != records.rend(); ++record) {
    file.seekp(static_cast<std::streamoff>(record->first.offset)) << record->second;
  }
  require_success(static_cast<bool>(file.flush()), "cannot write " + path.string());
  fs::resize_file(path, records.front().first.file_size);
  return records.size();
}

std::vector<fs::path> list_regular_files(const fs::path& directory) {
  std::vector<fs::path> paths;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    if (entry.is_regular_file()) paths.push_back(entry);
  }
  return paths;
}

}  // namespace

InterposerControl::InterposerControl(fs::path state_directory, fs::path data_directory)
    : state_directory_(std::move(state_directory)), data_directory_(std::move(data_directory)) {
  fs::create_directories(state_directory_);
  controls_ = map_controls(state_directory_ / interposer::controls_file_name);
}

std::map<std::string, std::string> InterposerControl::get_environment() const {
  static const std::string library_path = create_library_file();
  const char* sanitizer_options = std::getenv("ASAN_OPTIONS");
  std::map<std::string, std::string> environment{
      {"LD_PRELOAD", library_path},
      {"ASAN_OPTIONS", fmt::format("verify_asan_link_order=0:{}",
                                   sanitizer_options == nullptr ? "" : sanitizer_options)},
      {interposer::state_directory_variable, state_directory_}};
  if (!data_directory_.empty()) environment[interposer::data_directory_variable] = data_directory_;
  return environment;
}

std::size_t InterposerControl::discard_unsynced_changes() const {
  if (!fs::exists(data_directory_)) return 0;
  restore_synced_names();
  const fs::path undo_directory = state_directory_ / interposer::undo_directory_name;
  std::size_t write_count = 0;
  for (const fs::path& path : list_regular_files(data_directory_)) {
    write_count += revert_writes(path, undo_directory);
  }
  fs::remove_all(undo_directory);
  return write_count;
}

void InterposerControl::clear_journal() const {
  fs::remove_all(state_directory_ / interposer::undo_directory_name);
  fs::remove_all(state_directory_ / interposer::synced_names_directory_name);
}

void InterposerControl::restore_synced_names() const {
  const fs::path synced_directory = state_directory_ / interposer::synced_names_directory_name;
  if (!fs::exists(synced_directory)) return;  // The process has never synced the directory.
  for (const fs::path& path : list_regular_files(data_directory_)) fs::remove(path);
  for (const fs::path& path : list_regular_files(synced_directory)) {
    fs::create_hard_link(path, data_directory_ / path.filename());
  }
}

}  // namespace nimbara::bench
