#include "bench/voice_benchmark/crowd.h"

#include <ctime>
#include <random>
#include <thread>

namespace nimbara::bench {

std::vector<Vector3> draw_positions(const VoiceOptions& options) {
  std::mt19937 random(options.seed);
  std::uniform_int_distribution<std::int32_t> coordinate(0, to_quanta(options.side_m));
  std::vector<Vector3> positions(options.player_count);
  for (Vector3& position : positions) position = {coordinate(random), coordinate(random)};
  return positions;
}

Duration read_cpu_time(std::optional<pid_t> pid) {
  clockid_t clock{};
  timespec time{};
  if (!pid || ::clock_getcpuclockid(*pid, &clock) != 0 || ::clock_gettime(clock, &time) != 0)
    return {};
  return 1s * time.tv_sec + 1ns * time.tv_nsec;
}

void wait_until(const std::string& description, const std::function<bool()>& condition) {
  for (const Instant deadline = Instant::clock::now() + 300s; !condition();
       std::this_thread::sleep_for(100ms)) {
    if (Instant::clock::now() > deadline) throw std::runtime_error("timeout: " + description);
  }
}

}  // namespace nimbara::bench
