// Measures what offline characters cost a replica of the festival.
// Usage: dormant_benchmark SCENARIO_FILE
#include <fmt/core.h>
#include <malloc.h>

#include "coordinator/load_sampler.h"
#include "log/control/shard_status.h"
#include "log/feed/feed_topics.h"
#include "log_store/checkpointer.h"
#include "log_store/replica_storage.h"
#include "protocol/codec/partition_map.h"
#include "tools/scenario/parser.h"
#include "tools/world/world_generator.h"

namespace nimbara {
namespace {

constexpr int repetition_count = 5;

template <typename Operation>
void print_duration(const char* name, const Operation& run_operation) {
  std::vector<double> durations_ms;
  for (int count = 0; count < repetition_count; ++count) {
    const Instant start = Instant::clock::now();
    [[maybe_unused]] const auto result = run_operation();
    durations_ms.push_back(to_seconds(Instant::clock::now() - start) * 1e3);
  }
  std::ranges::sort(durations_ms);
  fmt::print("{}: median {:.3f} ms, maximum {:.3f} ms\n", name, durations_ms[repetition_count / 2],
             durations_ms.back());
}

double get_heap_size_mb() {
  const struct mallinfo2 usage = ::mallinfo2();
  return static_cast<double>(usage.uordblks + usage.hblkhd) / 1e6;
}

std::string make_checkpoint(const char* scenario_file) {
  proto::Record record;
  *record.mutable_create_world() = bench::generate_world(bench::load_scenario(scenario_file)).world;
  Authority authority;
  authority.apply(LogIndex{1}, record);
  record.mutable_activate_rules()->set_version(newest_rules_version);
  authority.apply(LogIndex{2}, record);
  return serialize_state(authority.take_snapshot());
}

void run_benchmark(const char* scenario_file) {
  const std::string checkpoint = make_checkpoint(scenario_file);
  const auto load_checkpoint = [&] {
    return Authority(parse_shard_state(checkpoint, LogIndex{2}), GroupCheck::summary);
  };
  const double heap_before_mb = get_heap_size_mb();
  const Authority authority = load_checkpoint();
  fmt::print("{} objects, {:.1f} MB of heap, checkpoint of {:.1f} MB\n",
             authority.get_store().get_object_count(), get_heap_size_mb() - heap_before_mb,
             static_cast<double>(checkpoint.size()) / 1e6);
  print_duration("snapshot pause", [&] { return authority.take_snapshot(); });
  std::vector<SnapshotBuffer> buffers(repetition_count);
  for (SnapshotBuffer& buffer : buffers) {
    while (!buffer.copy_slice(authority.get_store())) {
    }
  }
  auto buffer = buffers.begin();
  print_duration("checkpoint pause", [&] {
    return authority.take_snapshot(buffer++->finish_copy(authority.get_store()));
  });
  print_duration("checkpoint encoding", [&] { return serialize_state(authority.take_snapshot()); });
  print_duration("checkpoint load", load_checkpoint);
  print_duration("validating load",
                 [&] { return Authority(parse_shard_state(checkpoint, LogIndex{2})); });
  print_duration("new leader's feed index",
                 [&] { return shard::TopicIndex(authority.get_store()); });
  for (const bool is_exact : {true, false}) {
    print_duration(is_exact ? "exact census" : "census", [&] {
      coordinator::LoadSampler sampler;
      sampler.restart({}, whole_area);
      sampler.advance(authority, SIZE_MAX, is_exact);
      return sampler;
    });
  }
  print_duration("status", [&] {
    proto::Status status;
    shard::describe_shard(authority, nullptr, /*request=*/{}, status);
    return status;
  });
}

}  // namespace
}  // namespace nimbara

int main(int argument_count, char** arguments) {
  try {
    if (argument_count != 2) throw std::runtime_error("usage: dormant_benchmark SCENARIO_FILE");
    nimbara::run_benchmark(arguments[1]);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
  }
}
