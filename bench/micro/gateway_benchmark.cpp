// Measures one gateway and its clients at festival density, without system calls: the processes run
// on the simulated network, and only the time inside their handlers counts.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <numbers>
#include <random>

#include "auth/token.h"
#include "client.h"
#include "gateway/server/gateway.h"
#include "simulator/simulated_cluster.h"
#include "tests/unit/gateway/support/fake_log.h"

namespace nimbara {
namespace {

constexpr const char* secret = "benchmark secret";
constexpr double city_radius_m = 2'250;  // 16 square kilometres.
constexpr double old_town_radius_m = 220;

struct Options {
  int player_count = 1'000;
  int plaza_player_count = 400;
  double plaza_radius_m = 50;
  int other_player_count = 0;  // In the plaza, and connected to other gateways.
  bool has_light_clients = false;
  int slot_count = 60;
  std::uint32_t seed = 1;
};

// Adds the real time of each handler of ProcessType to `total`.
template <typename ProcessType>
class TimedProcess final : public Process {
 public:
  template <typename... Arguments>
  explicit TimedProcess(Duration& total, Arguments&&... arguments)
      : process(std::forward<Arguments>(arguments)...), total_(total) {}

  void handle_connect(ConnectionId connection, const PeerIdentity& peer) override {
    measure_call([&] { process.handle_connect(connection, peer); });
  }
  void handle_message(ConnectionId connection, std::string_view message) override {
    measure_call([&] { process.handle_message(connection, message); });
  }
  void handle_disconnect(ConnectionId connection) override {
    process.handle_disconnect(connection);
  }
  Instant poll() override {
    Instant deadline;
    measure_call([&] { deadline = process.poll(); });
    return deadline;
  }
  void request_shutdown() override { process.request_shutdown(); }
  [[nodiscard]] bool is_finished() const override { return process.is_finished(); }

  ProcessType process;

 private:
  template <typename Call>
  void measure_call(Call call) {
    const Instant start = Instant::clock::now();
    call();
    total_ += Instant::clock::now() - start;
  }

  Duration& total_;
};

class Benchmark final : private ClientObserver {
 public:
  explicit Benchmark(const Options& options)
      : options_(options), random_(options.seed), cluster_(options.seed) {
    SimulatedHost& log_host = cluster_.add_host("log:1", Role::replica);
    log_host.start([](Environment& environment) { return std::make_unique<FakeLog>(environment); });
    cluster_.run_for(1ms);
    FakeLog& log = *log_host.get_process<FakeLog>();
    add_objects(log, proto::KIND_NPC_PEDESTRIAN, 43'500, city_radius_m, 1.3);
    add_objects(log, proto::KIND_NPC_PEDESTRIAN, 2'500, old_town_radius_m, 1.3);
    add_objects(log, proto::KIND_NPC_VEHICLE, 6'000, city_radius_m, 11);
    add_objects(log, proto::KIND_PLAYER_VEHICLE, 150, old_town_radius_m, 14);
    add_objects(log, proto::KIND_DOOR, 400, old_town_radius_m, 0);
    add_other_players(log);
    cluster_.add_host("gateway:1", Role::gateway).start([this](Environment& environment) {
      return std::make_unique<TimedProcess<Gateway>>(gateway_time_, environment,
                                                     GatewayOptions{{"log:1"}, secret});
    });
    for (int index = 0; index < options.player_count; ++index) add_player(log, index);
  }

  void measure_logins() {
    cluster_.run_for(300ms);
    fmt::print("first 300 ms, with {} logins: gateway {:.1f} ms, clients {:.1f} ms\n",
               options_.player_count, to_milliseconds(gateway_time_),
               to_milliseconds(client_time_));
  }

  void measure_slots() {
    gateway_time_ = client_time_ = {};
    update_count_ = 0;
    const std::uint64_t initial_byte_count = count_plaza_bytes();
    for (int slot = 0; slot < options_.slot_count; ++slot) {
      for (SimulatedHost* host : players_) send_move(*host, slot);
      cluster_.run_for(fake_slot_duration);
    }
    const double duration_s = to_seconds(options_.slot_count * fake_slot_duration);
    fmt::print("gateway: {:.2f} ms per slot\n",
               to_milliseconds(gateway_time_) / options_.slot_count);
    fmt::print("clients: {:.2f} ms per slot; {:.2f} million updates/s, {:.1f} ns each\n",
               to_milliseconds(client_time_) / options_.slot_count,
               static_cast<double>(update_count_) / duration_s / 1e6,
               to_seconds(client_time_) * 1e9 / static_cast<double>(update_count_));
    fmt::print("plaza client: {:.1f} kB/s\n",
               static_cast<double>(count_plaza_bytes() - initial_byte_count) / duration_s /
                   options_.plaza_player_count / 1e3);
  }

 private:
  static Client& get_client(const SimulatedHost& host) {
    return host.get_process<TimedProcess<Client>>()->process;
  }

  void handle_frame(const ViewFrame& frame) override { update_count_ += frame.updates.size(); }

  Pose draw_pose(double radius_m, double speed_mps) {
    std::uniform_real_distribution<double> unit;
    const double distance_m = radius_m * std::sqrt(unit(random_));
    const double bearing = 2 * std::numbers::pi * unit(random_);
    const double heading = 2 * std::numbers::pi * unit(random_);
    return make_pose(distance_m * std::cos(bearing), distance_m * std::sin(bearing),
                     speed_mps * std::cos(heading), speed_mps * std::sin(heading));
  }

  void add_objects(FakeLog& log, proto::Kind kind, int count, double radius_m, double speed_mps) {
    for (int index = 0; index < count; ++index)
      log.add_object(kind, draw_pose(radius_m, speed_mps));
  }

  // Each turns around every 2 s.
  void add_other_players(FakeLog& log) {
    std::vector<ObjectId> ids(options_.other_player_count);
    for (ObjectId& id : ids) {
      id = log.add_object(proto::KIND_PLAYER_VEHICLE, draw_pose(options_.plaza_radius_m, 1.5));
    }
    log.on_step = [&log, ids](Tick tick) {
      for (std::size_t index = to_number(tick) % 40; index < ids.size(); index += 40) {
        log.edit_object(ids[index], [](Object& object, proto::ObjectData& /*data*/) {
          object.pose.velocity = Vector3{} - object.pose.velocity;
        });
      }
    };
  }

  void add_player(FakeLog& log, int index) {
    const std::string account = fmt::format("player:{}", index);
    const bool is_in_plaza = index < options_.plaza_player_count;
    log.add_account(account, draw_pose(is_in_plaza ? options_.plaza_radius_m : city_radius_m, 0));
    SimulatedHost& host = *players_.emplace_back(&cluster_.add_host(account, Role::player));
    ClientOptions options{{"ws://gateway:1"},
                          sign_token({account, host.get_wall_time() + 1h}, secret)};
    options.decodes_only_own_group = options_.has_light_clients;
    ClientObserver& observer = *this;
    host.start([this, options, &observer](Environment& environment) {
      return std::make_unique<TimedProcess<Client>>(client_time_, environment, options, observer);
    });
  }

  // Each player walks back and forth at 6 m/s, so the crowd keeps its density.
  static void send_move(SimulatedHost& host, int slot) {
    host.post([&host, slot] {
      Client& client = get_client(host);
      const bool is_eastward = (slot + to_number(client.get_character())) % 40 < 20;
      client.send_move({is_eastward ? 6'000 : -6'000, 0, 0}, 0);
    });
  }

  [[nodiscard]] std::uint64_t count_plaza_bytes() const {
    std::uint64_t byte_count = 0;
    for (const SimulatedHost* host : std::span(players_).first(options_.plaza_player_count)) {
      byte_count += get_client(*host).get_received_byte_count();
    }
    return byte_count;
  }

  Options options_;
  std::mt19937 random_;
  Duration gateway_time_{};
  Duration client_time_{};
  std::uint64_t update_count_ = 0;
  SimulatedCluster cluster_;
  std::vector<SimulatedHost*> players_;
};

}  // namespace
}  // namespace nimbara

int main(int argument_count, char** arguments) try {
  nimbara::Options options;
  CLI::App parser("Measures one gateway and its clients at festival density");
  parser.add_option("--players", options.player_count)->check(CLI::PositiveNumber);
  parser.add_option("--plaza-players", options.plaza_player_count)->check(CLI::PositiveNumber);
  parser.add_option("--plaza-radius-m", options.plaza_radius_m)->check(CLI::PositiveNumber);
  parser.add_option("--other-players", options.other_player_count)->check(CLI::NonNegativeNumber);
  parser.add_flag("--light-clients", options.has_light_clients);
  parser.add_option("--slots", options.slot_count)->check(CLI::PositiveNumber);
  parser.add_option("--seed", options.seed);
  CLI11_PARSE(parser, argument_count, arguments);
  options.plaza_player_count = std::min(options.plaza_player_count, options.player_count);
  nimbara::Benchmark benchmark(options);
  benchmark.measure_logins();
  benchmark.measure_slots();
  return 0;
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
