// A Valkey primary and two replicas. bench/peers/README.md explains the settings.
#include <fmt/core.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <future>
#include <random>
#include <span>
#include <thread>
#include <utility>

#include "bench/log_benchmark/load.h"
#include "bench/log_benchmark/valkey_connection.h"
#include "operations/launcher/deployment.h"
#include "operations/launcher/process_spawner.h"

namespace nimbara::bench {
namespace {

constexpr char current_epoch = 1;

// An event starts with its object's index in the writer's range (2 bytes) and its epoch (1 byte).
// Arguments: the first and last object of that range, the size of an event, and the events.
constexpr std::string_view function_library = R"(#!lua name=benchmark
server.register_function('append_batch', function(keys, arguments)
  local epochs = server.call('GETRANGE', keys[1], arguments[1], arguments[2])
  local events, byte = arguments[4], string.byte
  for offset = 1, #events, tonumber(arguments[3]) do
    local low, high, epoch = byte(events, offset, offset + 2)
    if byte(epochs, high * 256 + low + 1) ~= epoch then
      return server.error_reply('stale epoch')
    end
  end
  return server.call('XADD', keys[2], 'MAXLEN', '~', 2000, '*', 'events', events)
end))";

class ValkeyCluster {
 public:
  explicit ValkeyCluster(const LoadOptions& options) {
    for (std::size_t index = 0; index < benchmark_replica_count; ++index) {
      start_server(options, options.data_directory / fmt::format("server-{}", index));
    }
  }
  ~ValkeyCluster() {
    for (const pid_t pid : pids_) {
      ::kill(pid, SIGKILL);
      ::waitpid(pid, nullptr, 0);
    }
  }

  // The first is the primary's.
  [[nodiscard]] const std::vector<std::uint16_t>& get_ports() const { return ports_; }

 private:
  void start_server(const LoadOptions& options, const std::filesystem::path& directory) {
    std::filesystem::create_directories(directory);
    ports_.push_back(find_free_port());
    std::vector<std::pair<std::string, std::string>> settings{
        {"bind", "127.0.0.1"},
        {"port", std::to_string(ports_.back())},
        {"dir", directory},
        {"save", ""},
        {"appendonly", "yes"},
        {"appendfsync", "always"},
        {"auto-aof-rewrite-percentage", "0"},
        {"repl-diskless-sync-delay", "0"},
        {"client-output-buffer-limit", "replica 0 0 0"}};
    if (ports_.size() > 1)
      settings.emplace_back("replicaof", fmt::format("127.0.0.1 {}", ports_[0]));
    SpawnRequest request{.arguments = {options.server_executable},
                         .cpus = options.server_cpus,
                         .log_file = directory / "output.log"};
    for (const auto& [name, value] : settings) {
      request.arguments.insert(request.arguments.end(), {"--" + name, value});
    }
    pids_.push_back(spawner_.spawn_process(request));
  }

  ProcessSpawner spawner_;
  std::vector<std::uint16_t> ports_;
  std::vector<pid_t> pids_;
};

// Waits until both replicas have synced every write so far. A replica reports its synced offset
// only when the primary asks, which each WAITAOF does once.
void wait_for_replicas(ValkeyConnection& primary) {
  primary.run_command({"INCR", "barrier"});
  const Instant deadline = Instant::clock::now() + benchmark_timeout;
  while (primary.run_command({"WAITAOF", "1", "2", "50"})->element[1]->integer < 2) {
    if (Instant::clock::now() > deadline) throw std::runtime_error("a Valkey replica is behind");
  }
}

// Keeps the replicas' offsets fresh. PUBLISH is replicated, but is not written to disk.
void request_offsets(const std::stop_token& stop_token, std::uint16_t port) {
  ValkeyConnection primary(port);
  while (!stop_token.stop_requested()) {
    primary.queue_command({"PUBLISH", "offsets", ""});
    primary.queue_command({"WAIT", "1", "0"});
    primary.receive_reply();
    primary.receive_reply();
  }
}

std::string make_events(std::size_t event_count, std::size_t event_byte_count) {
  std::string events(event_count * event_byte_count, '\0');
  std::ranges::generate(events, [random = std::mt19937(std::random_device{}())]() mutable {
    return static_cast<char>(random());
  });
  for (std::size_t index = 0; index < event_count; ++index) {
    events.replace(index * event_byte_count, 3,
                   {static_cast<char>(index), static_cast<char>(index >> 8U), current_epoch});
  }
  return events;
}

// WAITAOF blocks its connection, so the batches that are due share one.
std::vector<Commit> run_writer(const LoadOptions& options, std::size_t event_byte_count,
                               std::uint16_t port, std::size_t writer_index, Instant start_time) {
  ValkeyConnection primary(port);
  const std::size_t event_count = options.objects_per_writer;
  const std::string events = make_events(event_count, event_byte_count);
  SendSchedule schedule(options, writer_index, start_time);
  std::vector<Commit> commits;
  for (Instant now = Instant::clock::now(); schedule.get_send_time(now, 0) != Instant::max();
       now = Instant::clock::now()) {
    now = std::max(now, schedule.get_send_time(now, 0));
    std::this_thread::sleep_until(now);
    std::size_t batch_count = 0;
    for (; schedule.get_send_time(now, batch_count) <= now; ++batch_count, schedule.advance()) {
      primary.queue_command({"FCALL", "append_batch", "2", "epochs", "log",
                             std::to_string(writer_index * event_count),
                             std::to_string((writer_index + 1) * event_count - 1),
                             std::to_string(event_byte_count), events});
      commits.push_back({schedule.get_send_time(now, batch_count), {}, event_count, events.size()});
    }
    primary.queue_command({"WAITAOF", "1", "1", "0"});
    for (std::size_t count = 0; count <= batch_count; ++count) primary.receive_reply();
    for (Commit& commit : std::span(commits).last(batch_count)) {
      commit.commit_time = Instant::clock::now();
    }
  }
  return commits;
}

void verify_stream(std::uint16_t port, std::size_t batch_count) {
  const auto reply = ValkeyConnection(port).run_command(
      {"EVAL_RO",
       "server.setresp(3) return server.call('XINFO', 'STREAM', KEYS[1]).map['entries-added']", "1",
       "log"});
  if (std::cmp_not_equal(reply->integer, batch_count)) {
    throw std::runtime_error(fmt::format("the Valkey server at port {} has {} of {} batches", port,
                                         reply->integer, batch_count));
  }
}

}  // namespace

LoadResult run_valkey_load(const LoadOptions& options, std::size_t event_byte_count) {
  const ValkeyCluster cluster(options);
  const std::uint16_t port = cluster.get_ports()[0];
  ValkeyConnection primary(port);
  primary.run_command({"FUNCTION", "LOAD", function_library});
  primary.run_command({"SET", "epochs", std::string(options.get_object_count(), current_epoch)});
  wait_for_replicas(primary);

  LoadResult result{.start_time = Instant::clock::now() + 100ms};
  std::stop_source stop_source;
  auto offset_requests =
      std::async(std::launch::async, request_offsets, stop_source.get_token(), port);
  std::vector<std::future<std::vector<Commit>>> writers;
  writers.reserve(options.writer_count);
  for (std::size_t index = 0; index < options.writer_count; ++index) {
    writers.push_back(std::async(std::launch::async, run_writer, std::cref(options),
                                 event_byte_count, port, index, result.start_time));
  }
  for (const auto& writer : writers) writer.wait();
  stop_source.request_stop();
  offset_requests.get();
  for (auto& writer : writers) std::ranges::copy(writer.get(), std::back_inserter(result.commits));

  wait_for_replicas(primary);
  for (const std::uint16_t server_port : cluster.get_ports()) {
    verify_stream(server_port, result.commits.size());
  }
  return result;
}

}  // namespace nimbara::bench
