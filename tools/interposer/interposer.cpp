// Replaces the C library's functions that write files and read the wall clock. A failure of the
// library itself aborts the process, which the harness reports as a crash.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <unistd.h>

#include <chrono>
#include <thread>

#include "tools/interposer/shared_state.h"
#include "tools/interposer/write_journal.h"

namespace nimbara::bench::interposer {
namespace {

using std::chrono::nanoseconds;

constexpr std::int64_t nanoseconds_per_second = 1'000'000'000;
constexpr nanoseconds delay_poll_interval = std::chrono::milliseconds(5);

// All are null until initialize_library has run, and live until the process ends.
Controls* controls = nullptr;
WriteJournal* journal = nullptr;
decltype(&::clock_gettime) next_clock_gettime = nullptr;

[[gnu::constructor]] void initialize_library() {
  const char* state_directory = std::getenv(state_directory_variable);
  if (state_directory == nullptr) return;
  const auto path = std::filesystem::path(state_directory) / controls_file_name;
  const int descriptor = ::open(path.c_str(), O_RDWR | O_CLOEXEC);
  void* address =
      ::mmap(nullptr, sizeof(Controls), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) throw std::system_error(errno, std::generic_category(), path);
  ::close(descriptor);
  next_clock_gettime =
      reinterpret_cast<decltype(next_clock_gettime)>(::dlsym(RTLD_NEXT, "clock_gettime"));
  if (const char* data_directory = std::getenv(data_directory_variable)) {
    journal = new WriteJournal(state_directory, data_directory);
  }
  controls = static_cast<Controls*>(address);
  controls->is_loaded = true;
}

// Sets errno if it returns true.
bool inject_write_error() {
  const int error_number = controls == nullptr ? 0 : controls->write_error_number.load();
  if (error_number != 0) errno = error_number;
  return error_number != 0;
}

// The end of the fault also ends a delay that is in progress.
void inject_sync_delay() {
  const auto start_time = std::chrono::steady_clock::now();
  while (controls != nullptr) {
    const nanoseconds remaining_delay =
        start_time + nanoseconds(controls->sync_delay_ns) - std::chrono::steady_clock::now();
    if (remaining_delay <= nanoseconds{}) return;
    std::this_thread::sleep_for(std::min(remaining_delay, delay_poll_interval));
  }
}

ssize_t write_file(int descriptor, const void* bytes, std::size_t byte_count,
                   off_t offset) noexcept {
  if (inject_write_error()) return -1;
  if (journal != nullptr) journal->record_write(descriptor, offset, byte_count);
  return ::syscall(SYS_pwrite64, descriptor, bytes, byte_count, offset);
}

int sync_file(long system_call_number, int descriptor) noexcept {
  inject_sync_delay();
  if (inject_write_error()) return -1;
  const auto sync_descriptor = [=] {
    return static_cast<int>(::syscall(system_call_number, descriptor));
  };
  return journal == nullptr ? sync_descriptor() : journal->run_sync(descriptor, sync_descriptor);
}

int read_clock(clockid_t clock, timespec& time) {
  if (controls == nullptr) return static_cast<int>(::syscall(SYS_clock_gettime, clock, &time));
  const int result = next_clock_gettime(clock, &time);
  if (result == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
    const std::int64_t time_ns =
        time.tv_sec * nanoseconds_per_second + time.tv_nsec + controls->wall_clock_offset_ns;
    time = {time_ns / nanoseconds_per_second, time_ns % nanoseconds_per_second};
  }
  return result;
}

timespec read_wall_clock() {
  timespec time{};
  read_clock(CLOCK_REALTIME, time);
  return time;
}

}  // namespace

extern "C" {

ssize_t pwrite(int descriptor, const void* bytes, std::size_t byte_count, off_t offset) {
  return write_file(descriptor, bytes, byte_count, offset);
}

ssize_t pwrite64(int descriptor, const void* bytes, std::size_t byte_count, off64_t offset) {
  return write_file(descriptor, bytes, byte_count, offset);
}

int fsync(int descriptor) { return sync_file(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return sync_file(SYS_fdatasync, descriptor); }

int clock_gettime(clockid_t clock, timespec* time) noexcept { return read_clock(clock, *time); }

int gettimeofday(timeval* time, void* /*time_zone*/) noexcept {
  const timespec now = read_wall_clock();
  *time = {now.tv_sec, now.tv_nsec / 1'000};
  return 0;
}

time_t time(time_t* result) noexcept {
  const time_t now_s = read_wall_clock().tv_sec;
  if (result != nullptr) *result = now_s;
  return now_s;
}

}  // extern "C"

}  // namespace nimbara::bench::interposer
