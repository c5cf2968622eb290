// Measures the voice of one crowd, through Nimbara or Mumble. docs/performance.md has the results.
#include <fmt/core.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "bench/voice_benchmark/crowd.h"

namespace nimbara::bench {
namespace {

int run_benchmark(int argument_count, char** arguments) {
  CLI::App app("Measures and checks the voice of one crowd, and prints a JSON object.");
  app.option_defaults()->always_capture_default();
  VoiceOptions options;
  std::string system;
  app.add_option("system", system)->required()->check(CLI::IsMember({"nimbara", "mumble"}));
  app.add_option("--seed", options.seed, "Of the positions");
  app.add_option("--executable", options.executable, "nimbara or murmurd")
      ->required()
      ->check(CLI::ExistingFile);
  app.add_option("--players", options.player_count)->check(CLI::Range(2, 100'000));
  app.add_option("--speakers", options.speaker_count, "They talk all the time")
      ->check(CLI::PositiveNumber);
  app.add_option("--side", options.side_m, "Of the crowd's square, in meters")
      ->check(CLI::Range(1, 4'000));
  app.add_option("--servers", options.server_count)->check(CLI::Range(1, 64));
  app.add_option("--threads", options.thread_count, "Of the talkers")->check(CLI::Range(1, 64));
  app.add_option("--duration", options.duration_s, "Seconds")->check(CLI::Range(1, 3'000));
  app.add_option("--round-trip", options.round_trip_ms, "To a voice server, in ms. Needs root")
      ->check(CLI::Range(0, 1'000));
  app.add_option("--loss", options.loss_percent, "Percent of packets, each way. Needs root")
      ->check(CLI::Range(0.0, 50.0));
  app.add_option("--congestion-control", options.congestion_control, "Of TCP, such as cubic")
      ->needs("--round-trip");
  app.add_option("--fault", options.fault, "After a third of the duration")
      ->check(
          CLI::IsMember({"kill-voice", "pause-voice", "kill-gateway", "kill-node", "kill-leader"}));
  app.add_option("--server-cpus", options.server_cpus, "One for each voice server")->delimiter(',');
  app.add_option("--city-cpus", options.city_cpus, "For the other servers")->delimiter(',');
  CLI11_PARSE(app, argument_count, arguments);
  if (options.speaker_count > options.player_count)
    throw std::runtime_error("--speakers exceeds --players");

  if (system == "mumble" && (options.server_count > 1 || !options.fault.empty() ||
                             options.round_trip_ms > 0 || options.loss_percent > 0))
    throw std::runtime_error("--servers, --fault, --round-trip and --loss apply only to nimbara");

  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  // Each player has two connections to gateways, and one for voice.
  if (const std::size_t count = 3 * options.player_count + 256; limit.rlim_max < count) {
    throw std::runtime_error(
        fmt::format("--players needs {} open files; the hard limit is {}", count, limit.rlim_max));
  }
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
  const nlohmann::json result =
      system == "nimbara" ? run_nimbara_voice(options) : run_mumble_voice(options);
  fmt::print("{}\n", result.dump());
  return result["invalid_frames"] == 0 && result.value("frames_out_of_range", 0) == 0 ? 0 : 1;
}

}  // namespace
}  // namespace nimbara::bench

int main(int argument_count, char** arguments) {
  std::signal(SIGPIPE, SIG_IGN);
  try {
    return nimbara::bench::run_benchmark(argument_count, arguments);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "voice_benchmark: %s\n", error.what());
    return 1;
  }
}
