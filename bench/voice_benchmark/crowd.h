// The load that both systems get: a standing crowd, of which the first speaker_count players talk.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <nlohmann/json.hpp>
#include <optional>
#include <vector>

#include "core/geometry.h"
#include "core/time.h"

namespace nimbara::bench {

inline constexpr std::size_t audio_byte_count = 60;  // 24 kbit/s, as the game page sends.

struct VoiceOptions {
  std::filesystem::path executable;
  std::size_t player_count = 1'000;
  std::size_t speaker_count = 100;
  double side_m = 60;
  std::size_t server_count = 1;
  std::size_t thread_count = 1;
  int duration_s = 20;
  double round_trip_ms = 0;
  double loss_percent = 0;
  std::string congestion_control;
  std::string fault;
  std::uint32_t seed = 1;
  std::vector<int> server_cpus;  // Of the voice servers, in turn.
  std::vector<int> city_cpus;
};

[[nodiscard]] std::vector<Vector3> draw_positions(const VoiceOptions& options);
// Returns 0 unless the process exists.
[[nodiscard]] Duration read_cpu_time(std::optional<pid_t> pid);
// Throws std::runtime_error after a timeout.
void wait_until(const std::string& description, const std::function<bool()>& condition);

[[nodiscard]] nlohmann::json run_nimbara_voice(const VoiceOptions& options);
[[nodiscard]] nlohmann::json run_mumble_voice(const VoiceOptions& options);

}  // namespace nimbara::bench
