// Three `nimbara log` processes with default settings, and one MovementWriter per thread.
#include <fmt/core.h>

#include "bench/log_benchmark/movement_writer.h"
#include "core/containers.h"
#include "net/event_loop.h"
#include "operations/launcher/local_cluster.h"
#include "operations/launcher/status_client.h"
#include "protocol/codec/conversions.h"
#include "protocol/game.pb.h"

namespace nimbara::bench {
namespace {

constexpr std::int32_t city_width = 4'000 * quanta_per_meter;
constexpr std::int32_t max_initial_speed = quanta_per_meter / 16;  // Per step.

// Positions are independent of ids, so the objects of a batch are scattered in the log's table.
proto::CreateWorld make_world(std::size_t object_count) {
  proto::CreateWorld world;
  world.mutable_definition()->set_tick_hz(20);
  world.mutable_definition()->mutable_bounds()->set_max_x(city_width);
  world.mutable_definition()->mutable_bounds()->set_max_y(city_width);
  std::mt19937 random(std::random_device{}());
  std::uniform_int_distribution<std::int32_t> coordinate(0, city_width - 1);
  std::uniform_int_distribution<std::int32_t> speed(-max_initial_speed, max_initial_speed);
  for (std::uint32_t counter = 1; counter <= object_count; ++counter) {
    proto::Object& object = *world.add_objects();
    object.set_id(to_number(make_object_id({}, {}, counter)));
    object.set_layers(proto::LAYER_FINE);
    object.mutable_data()->set_kind(proto::KIND_NPC_PEDESTRIAN);
    *object.mutable_pose() = to_proto(Pose{.position = {coordinate(random), coordinate(random)},
                                           .velocity = {speed(random), speed(random)}});
  }
  return world;
}

class WriterThread {
 public:
  WriterThread(const LocalCluster& cluster, std::size_t writer_index)
      : host_(loop_.add_host(
            {.credentials = cluster.get_directory().load_credentials(Role::simulation)})),
        writer_(host_, cluster.get_deployment().replica_addresses, writer_index),
        stages_(writer_.take_stages()) {
    host_.start(writer_);
    loop_result_ = std::async(std::launch::async, [this] { loop_.run(); });
  }
  ~WriterThread() { loop_.stop(); }

  void post(std::function<void(MovementWriter&)> function) {
    loop_.post([this, function = std::move(function)] {
      function(writer_);
      host_.request_poll();
    });
  }

  // Rethrows the writer's exception.
  void wait_for_stage(std::future<void> MovementWriter::Stages::*stage, Instant deadline) {
    while ((stages_.*stage).wait_for(100ms) != std::future_status::ready) {
      if (loop_result_.wait_for(0s) == std::future_status::ready) loop_result_.get();
      if (Instant::clock::now() > deadline) {
        throw std::runtime_error("timeout: a writer has no leader, no grant or unsaved batches");
      }
    }
  }

  // Requires the stage `drained`, after which the objects and the commits are constant.
  [[nodiscard]] const MovementWriter& get_writer() const { return writer_; }

 private:
  net::EventLoop loop_;
  net::Host& host_;
  MovementWriter writer_;
  MovementWriter::Stages stages_;
  std::future<void> loop_result_;
};

using WriterThreads = std::vector<std::unique_ptr<WriterThread>>;

void wait_for_stage(const WriterThreads& threads, std::future<void> MovementWriter::Stages::*stage,
                    Duration timeout) {
  const Instant deadline = Instant::clock::now() + timeout;
  for (const auto& thread : threads) thread->wait_for_stage(stage, deadline);
}

void verify_saved_state(const LocalCluster& cluster, const WriterThreads& threads,
                        const LoadOptions& options) {
  HashMap<ObjectId, Vector3> expected_positions;
  std::uint64_t event_count = 0;
  for (const auto& thread : threads) {
    for (const auto& object : thread->get_writer().get_objects()) {
      expected_positions[object.id] = object.pose.position;
    }
    for (const Commit& commit : thread->get_writer().get_commits()) {
      event_count += commit.event_count;
    }
  }
  proto::StatusRequest request;
  request.set_includes_objects(true);
  const std::optional<proto::Status> status = fetch_status(
      cluster.get_deployment().replica_addresses,
      cluster.get_directory().load_credentials(Role::administrator), request, benchmark_timeout);
  if (!status) throw std::runtime_error("no log leader answered the final read");
  const proto::Status::Objects& objects = status->objects();
  std::size_t match_count = 0;
  for (int index = 0; index < objects.ids_size(); ++index) {
    const Vector3 position{objects.x(index), objects.y(index)};
    match_count += expected_positions[ObjectId{objects.ids(index)}] == position ? 1 : 0;
  }
  if (match_count != options.get_object_count() || status->state_change_count() != event_count) {
    throw std::runtime_error(fmt::format(
        "{} of {} objects have the expected position, and {} of {} events were applied",
        match_count, options.get_object_count(), status->state_change_count(), event_count));
  }
}

}  // namespace

LoadResult run_nimbara_load(const LoadOptions& options) {
  initialize_cluster(options.data_directory,
                     make_loopback_deployment(benchmark_replica_count, 1, 1),
                     make_world(options.get_object_count()));
  LocalCluster cluster(
      options.data_directory,
      {.executable = options.server_executable, .get_process_options = [&](ProcessId) {
         return ProcessOptions{.cpus = options.server_cpus};
       }});
  for (const ProcessId id : cluster.get_process_ids(Role::replica)) cluster.start_process(id);

  WriterThreads threads;
  for (std::size_t index = 0; index < options.writer_count; ++index) {
    threads.push_back(std::make_unique<WriterThread>(cluster, index));
  }
  // Sessions that open together are placed by one plan, so no handoff is needed.
  wait_for_stage(threads, &MovementWriter::Stages::connected, benchmark_timeout);
  for (const auto& thread : threads) thread->post(&MovementWriter::open_session);
  wait_for_stage(threads, &MovementWriter::Stages::granted, benchmark_timeout);

  LoadResult result{.start_time = Instant::clock::now() + 100ms};
  for (const auto& thread : threads) {
    thread->post([&options, start_time = result.start_time](MovementWriter& writer) {
      writer.start_load(options, start_time);
    });
  }
  wait_for_stage(threads, &MovementWriter::Stages::drained,
                 from_seconds(options.warmup_s + options.duration_s) + benchmark_timeout);
  verify_saved_state(cluster, threads, options);
  for (const auto& thread : threads) {
    std::ranges::copy(thread->get_writer().get_commits(), std::back_inserter(result.commits));
  }
  return result;
}

}  // namespace nimbara::bench
