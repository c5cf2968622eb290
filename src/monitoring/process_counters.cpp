#include "monitoring/process_counters.h"

#include <fmt/core.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/resource.h>
#include <sys/socket.h>

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <utility>

namespace nimbara {
namespace {

std::uint64_t get_microsecond_count(const timeval& time) {
  return time.tv_sec * std::uint64_t{1'000'000} + time.tv_usec;
}

template <typename Value>
bool read_socket_option(int descriptor, int level, int name, Value& value) {
  socklen_t byte_count = sizeof value;
  return ::getsockopt(descriptor, level, name, &value, &byte_count) == 0;
}

}  // namespace

ProcessCounters::Increases ProcessCounters::take_increases() {
  previous_values_ = std::exchange(values_, {});
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  Increases increases{
      {"user_us", update_value("user_us", 0, get_microsecond_count(usage.ru_utime))},
      {"kernel_us", update_value("kernel_us", 0, get_microsecond_count(usage.ru_stime))}};
  read_threads(increases);
  read_sockets(increases);
  std::erase_if(increases, [](const auto& entry) { return entry.second == 0; });
  return increases;
}

std::uint64_t ProcessCounters::update_value(const char* name, std::uint64_t id,
                                            std::uint64_t value) {
  values_[{name, id}] = value;
  // The 32-bit counters of a socket wrap around.
  return value - std::min(value, previous_values_[{name, id}]);
}

void ProcessCounters::read_threads(Increases& increases) {
  std::error_code error;
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task", error)) {
    std::uint64_t run_time_ns = 0;
    std::uint64_t wait_time_ns = 0;
    std::string name;
    if (!(std::ifstream(task.path() / "schedstat") >> run_time_ns >> wait_time_ns) ||
        !(std::ifstream(task.path() / "comm") >> name)) {
      continue;  // The thread has ended.
    }
    const std::uint64_t id = std::stoull(task.path().filename());
    increases[fmt::format("thread:{}:{}", name, id)] = update_value("run", id, run_time_ns / 1000);
    increases["cpu_wait_us"] += update_value("cpu_wait_us", id, wait_time_ns / 1000);
  }
}

void ProcessCounters::read_sockets(Increases& increases) {
  std::error_code error;
  for (const auto& file : std::filesystem::directory_iterator("/proc/self/fd", error)) {
    const int descriptor = std::stoi(file.path().filename());
    tcp_info info{};
    std::uint64_t id = 0;  // Unlike a descriptor, it is never reused.
    if (!read_socket_option(descriptor, SOL_SOCKET, SO_COOKIE, id) ||
        !read_socket_option(descriptor, IPPROTO_TCP, TCP_INFO, info)) {
      continue;
    }
    using Counter = std::pair<const char*, std::uint64_t>;
    for (const auto& [name, value] : {Counter{"packets_sent", info.tcpi_segs_out},
                                      Counter{"packets_received", info.tcpi_segs_in},
                                      Counter{"packets_retransmitted", info.tcpi_total_retrans},
                                      Counter{"bytes_sent", info.tcpi_bytes_sent}}) {
      increases[name] += update_value(name, id, value);
    }
  }
}

}  // namespace nimbara
