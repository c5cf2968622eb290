// Times the checker's stages on the synthetic evidence of a city too large to run on one machine.
// Every object walks at 1 m/s in the same pattern, so that the views are constant.
#include <fmt/core.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <future>
#include <random>

#include "game/transaction/objects.h"
#include "protocol/codec/conversions.h"
#include "protocol/codec/movement.h"
#include "tests/support/world_definition.h"
#include "tools/checker/driver/checker.h"
#include "tools/history/client_recorder.h"
#include "tools/scenario/scenario.h"

namespace nimbara::bench {
namespace {

constexpr int partitions_per_side = 10;
constexpr int cell_side = 1 << fine_cell_shift;
constexpr int turn_step_count = 100;
constexpr int waypoint_step_count = 600;
constexpr int generator_thread_count = 8;

struct Options {
  int player_count = 10'000;
  int plaza_player_count = 2'000;
  int npc_count = 520'000;
  int door_count = 70'000;
  int city_side_m = 12'800;
  int duration_s = 20;
  bool is_steering = false;
};

Instant get_step_time(int step) { return Instant{1h} + step * 50ms; }

void run_in_parallel(int count, const std::function<void(int)>& run_job) {
  std::array<std::future<void>, generator_thread_count> workers;
  for (int first = 0; first < generator_thread_count; ++first) {
    workers[first] = std::async(std::launch::async, [&, first] {
      for (int index = first; index < count; index += generator_thread_count) run_job(index);
    });
  }
}

class SyntheticRun {
 public:
  explicit SyntheticRun(const Options& options)
      : options_(options), step_count_(20 * options.duration_s) {
    history.harness.load_start_time = get_step_time(0);
    history.harness.load_end_time = get_step_time(step_count_ - 20);
    history.harness.drain_end_time = get_step_time(step_count_ + 1);
    create_world();
    start_sessions();
    const std::size_t first_index = log_.size();
    log_.resize(first_index + step_count_ * partitions_.size());
    run_in_parallel(step_count_, [&](int index) {
      for (std::size_t partition = 0; partition < partitions_.size(); ++partition) {
        write_batch(index + 1, partition, first_index + index * partitions_.size() + partition);
      }
    });
    history.clients.resize(options.player_count);
    run_in_parallel(options.player_count, [&](int index) { record_client(index); });
  }

  [[nodiscard]] DumpStream open_dump() const {
    return [this, index = std::size_t{0}]() mutable {
      return index < log_.size() ? std::optional(log_[index++]) : std::nullopt;
    };
  }

  History history;

 private:
  using CellMembers = std::map<std::pair<int, int>, std::vector<int>>;

  static ObjectId get_id(int index) { return ObjectId(index + 1); }
  [[nodiscard]] bool is_player(int index) const { return index < options_.player_count; }
  [[nodiscard]] bool is_moving(int index) const {
    return index < options_.player_count + options_.npc_count;
  }
  [[nodiscard]] int get_partition_side() const {
    return to_quanta(options_.city_side_m) / partitions_per_side;
  }

  [[nodiscard]] Vector3 get_offset(int step) const {
    const int distance = turn_step_count - std::abs(step % (2 * turn_step_count) - turn_step_count);
    return options_.is_steering ? Vector3{164 * distance, 123 * (step % 2), 0}
                                : Vector3{205 * distance, 0, 0};
  }

  proto::Record& start_record(std::size_t index, int step) {
    if (index == log_.size()) log_.emplace_back();
    log_[index].set_index(index + 1);
    proto::Record& record = *log_[index].mutable_record();
    record.set_wall_time_us(to_microseconds(get_step_time(step).time_since_epoch()));
    return record;
  }

  // No object leaves its cell.
  void create_world() {
    proto::CreateWorld& world = history.harness.initial_world;
    *world.mutable_definition() = make_world_definition(options_.city_side_m);
    std::mt19937 random(1);
    proto::Route route;
    route.set_speed_mm_per_s(1'000);
    for (int index = 0; index < options_.player_count + options_.npc_count + options_.door_count;
         ++index) {
      const int cell_count =
          index < options_.plaza_player_count ? 1 : to_quanta(options_.city_side_m) / cell_side;
      const auto draw_coordinate = [&] {
        const int cell = static_cast<int>(random() % cell_count);
        return cell * cell_side + static_cast<int>(random() % (cell_side - 205 * turn_step_count));
      };
      const Pose pose{.position =
                          homes_.emplace_back(Vector3{draw_coordinate(), draw_coordinate(), 0})};
      if (is_player(index)) {
        (*world.add_objects() = game::make_character(get_id(index), pose, 0))
            .set_layers(game::online_character_layers);
      } else {
        *world.add_objects() = is_moving(index) ? game::make_npc(proto::KIND_NPC_PEDESTRIAN,
                                                                 get_id(index), pose, route)
                                                : game::make_door(get_id(index), pose);
      }
    }
    *start_record(0, 0).mutable_create_world() = world;
  }

  // Partition N + 1 belongs to session N + 2.
  void start_sessions() {
    proto::Takeover takeover;
    takeover.set_session(to_number(genesis_session));
    takeover.mutable_map()->set_version(1);
    const int side = get_partition_side();
    for (int index = 0; index < std::ssize(partitions_); ++index) {
      start_record(log_.size(), 0).mutable_open_session();
      proto::PartitionMap::Partition& partition = *takeover.mutable_map()->add_partitions();
      partition.set_id(index + 1);
      partition.set_session(index + 2);
      const int x = index % partitions_per_side * side;
      const int y = index / partitions_per_side * side;
      *partition.mutable_area() = to_proto(Rectangle{x, y, x + side, y + side});
    }
    *start_record(log_.size(), 0).mutable_takeover() = takeover;
    for (int index = 0; index < std::ssize(homes_); ++index) {
      const Vector3 home = homes_[index];
      const int partition = home.y / side * partitions_per_side + home.x / side;
      if (is_moving(index))
        partitions_[partition][{home.x / cell_side, home.y / cell_side}].push_back(index);
      proto::DumpEntry::Grant& grant = *log_.back().add_grants();
      grant.set_object(to_number(get_id(index)));
      grant.set_partition(partition + 1);
      grant.set_session(partition + 2);
      grant.set_epoch(2);
    }
  }

  void add_waypoint(int npc, proto::Batch& batch) const {
    proto::Fence& fence = *batch.add_fences();
    fence.set_object(to_number(get_id(npc)));
    fence.set_epoch(2);
    auto& update = *batch.add_transactions()->add_operations()->mutable_update();
    update.set_object(fence.object());
    update.set_server_state(history.harness.initial_world.objects(npc).data().server_state());
  }

  void write_batch(int step, std::size_t partition, std::size_t log_index) {
    proto::SessionRecord& record = *start_record(log_index, step).mutable_session_record();
    record.set_session(partition + 2);
    record.set_sequence(step);
    proto::Batch& batch = *record.mutable_batch();
    batch.mutable_header()->set_partition(partition + 1);
    batch.mutable_header()->set_tick(step);
    batch.mutable_header()->set_slot(step);
    const Vector3 previous_offset = get_offset(step - 1);
    const Vector3 change = (get_offset(step) - previous_offset) -
                           (previous_offset - get_offset(std::max(step - 2, 0)));
    for (const auto& [cell, members] : partitions_[partition]) {
      std::vector<MovementRow> rows;
      for (const int index : members) {
        rows.push_back({get_id(index), Epoch{2}, change, std::nullopt, is_player(index) ? 1U : 0U});
        if (!is_player(index) && (index + step) % waypoint_step_count == 0)
          add_waypoint(index, batch);
      }
      proto::MovementSlice& slice = *batch.add_slices();
      slice.set_cell_x(cell.first);
      slice.set_cell_y(cell.second);
      slice.set_rows(encode_movement(rows));
    }
  }

  // Returns the objects that `observer` receives, by their interval in steps.
  [[nodiscard]] std::map<int, std::vector<int>> select_view(int observer) const {
    std::vector<std::pair<double, int>> neighbors;
    for (int index = 0; index < std::ssize(homes_); ++index) {
      const double distance_m = to_meters(get_distance(homes_[observer], homes_[index]));
      if (distance_m <= (is_player(index) ? 301 : 106)) neighbors.emplace_back(distance_m, index);
    }
    std::ranges::sort(neighbors);
    std::map<int, std::vector<int>> view;
    for (const auto& [distance_m, index] : neighbors) {
      int interval = distance_m <= 101 ? 4 : 10;
      if (distance_m <= 31 && view[1].size() < 70) interval = 1;
      view[is_moving(index) ? interval : INT32_MAX].push_back(index);
    }
    return view;
  }

  void record_client(int observer) {
    const bool is_sampled = observer / generator_thread_count % 10 == 0;
    ClientRecorder recorder({.character = get_id(observer), .is_sampled = is_sampled});
    recorder.record_connection_event({ConnectionEventType::login_scheduled, get_step_time(0)});
    recorder.record_connection_event({ConnectionEventType::logged_in, get_step_time(0)});
    recorder.record_private_update({});
    const auto view =
        is_sampled ? select_view(observer) : std::map<int, std::vector<int>>{{1, {observer}}};
    for (int step = 1; step <= step_count_; ++step) {
      const Instant time = get_step_time(step);
      const std::uint64_t sequence = step;
      recorder.record_move({sequence, time - 20ms, time - 20ms, {1'000, 0, 0}});
      recorder.begin_frame(time + 5ms);
      for (const auto& [interval, members] : view) {
        if (step > 1 && step % interval != 0) continue;
        for (const int index : members) {
          const int tick = is_moving(index) ? step : 0;
          recorder.record_view_update({get_id(index),
                                       Tick(tick),
                                       {},
                                       homes_[index] + get_offset(tick),
                                       is_player(index) ? sequence : 0});
        }
      }
    }
    history.clients[observer] = std::move(recorder).take_history();
  }

  Options options_;
  int step_count_;
  std::vector<Vector3> homes_;
  std::array<CellMembers, std::size_t{partitions_per_side} * partitions_per_side> partitions_;
  std::vector<proto::DumpEntry> log_;
};

struct Usage {
  Instant time = Instant::clock::now();
  double cpu_s = 0;
  double main_thread_cpu_s = 0;
  long peak_mib = 0;
};

Usage measure_usage() {
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  timespec thread_time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &thread_time);
  return {.cpu_s = static_cast<double>(std::clock()) / CLOCKS_PER_SEC,
          .main_thread_cpu_s = to_seconds(thread_time.tv_sec * 1s + thread_time.tv_nsec * 1ns),
          .peak_mib = usage.ru_maxrss / 1024};
}

void print_usage(std::string_view stage, const Usage& start) {
  const Usage end = measure_usage();
  fmt::print(
      "{:<12}{:7.1f} s elapsed {:7.1f} s of CPU {:6.1f} s on the main thread {:7} MiB at the "
      "peak\n",
      stage, to_seconds(end.time - start.time), end.cpu_s - start.cpu_s,
      end.main_thread_cpu_s - start.main_thread_cpu_s, end.peak_mib);
}

void run_benchmark(const Options& options) {
  Usage stage_start = measure_usage();
  std::string stage_name = "generator";
  const SyntheticRun run(options);
  const Usage start = measure_usage();
  const auto start_stage = [&](std::string_view stage, double /*fraction*/) {
    if (stage == stage_name) return;
    print_usage(std::exchange(stage_name, stage), stage_start);
    stage_start = measure_usage();
  };
  start_stage("replay", 0);
  const Report report =
      check_run({}, run.history, {run.open_dump(), run.open_dump(), run.open_dump()}, start_stage);
  start_stage("", 0);
  print_usage("checker", start);
  fmt::print("{:.0f} changes per second; view completeness {}\n",
             report.metrics.at("saved_state_changes_per_s"),
             report.metrics.at("view_completeness"));
  // The fixed partitions never split the plaza.
  for (const std::string& violation : list_violations(report)) {
    if (!violation.starts_with("P22")) fmt::print("{}\n", violation);
  }
}

}  // namespace
}  // namespace nimbara::bench

int main(int argc, char** argv) try {
  nimbara::bench::Options options;
  CLI::App app("Times the checker on synthetic evidence. The defaults are the growth load.");
  app.add_option("--players", options.player_count)->check(CLI::PositiveNumber);
  app.add_option("--plaza-players", options.plaza_player_count);
  app.add_option("--npcs", options.npc_count)->check(CLI::NonNegativeNumber);
  app.add_option("--doors", options.door_count)->check(CLI::NonNegativeNumber);
  app.add_option("--city-side-m", options.city_side_m)->check(CLI::Range(1'000, 100'000));
  app.add_option("--duration-s", options.duration_s)->check(CLI::Range(3, 3'600));
  app.add_flag("--steering", options.is_steering, "Change every velocity in every step");
  CLI11_PARSE(app, argc, argv);
  nimbara::bench::run_benchmark(options);
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
