// Times the history of an item and of a player among many transfers, with the database in the page
// cache and without. Usage: history_benchmark DIRECTORY [TRANSFER_COUNT]
// It fills DIRECTORY/history unless that exists, so `nimbara history` can be timed on it too.
#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <functional>
#include <random>

#include "operations/history/service/history_writer.h"

namespace nimbara::history {
namespace {

constexpr std::uint64_t player_count = 5'000;
constexpr std::uint64_t item_count = 200'000;
constexpr std::size_t transfers_per_commit = 200'000;
constexpr std::size_t query_count = 200;
constexpr std::size_t query_limit = 1'000;  // The default of `nimbara history`.

// Rank r of `count` has a share of about 1 / r.
std::uint64_t draw_rank(std::mt19937_64& generator, std::uint64_t count) {
  const double exponent = std::uniform_real_distribution<double>()(generator);
  return static_cast<std::uint64_t>(std::pow(static_cast<double>(count), exponent));
}

void fill_database(const std::filesystem::path& file, std::size_t transfer_count) {
  const Instant start_time = Instant::clock::now();
  HistoryWriter writer(file);
  for (std::uint64_t id = 1; id <= player_count; ++id) {
    writer.add_key(ObjectId{id}, fmt::format("account:player-{}", id), 0);
  }
  std::mt19937_64 generator(1);
  std::vector<ObjectId> holders(item_count + 1, ObjectId{1});
  Entry entry{
      .log_id = generator(), .is_transfer = true, .name = "transfer.move", .action = "give"};
  entry.item_name = "Lockpick";
  entry.quantity = 1;
  for (std::size_t index = 1; index <= transfer_count; ++index) {
    const std::uint64_t item = draw_rank(generator, item_count);
    entry.log_index = LogIndex{index};
    entry.time_us = 1'800'000'000'000'000 + static_cast<std::int64_t>(index) * 100'000;
    entry.location = {
        {}, to_meters(generator() % (1U << 24U)), to_meters(generator() % (1U << 24U))};
    entry.item.id = ObjectId{player_count + item};
    entry.actor.id = entry.source.id = entry.source_root.id = holders[item];
    holders[item] = ObjectId{draw_rank(generator, player_count)};
    entry.destination.id = entry.destination_root.id = holders[item];
    entry.arguments = fmt::format(R"({{"target":"{}","give":{{"item":"{}"}}}})",
                                  to_number(holders[item]), to_number(entry.item.id));
    writer.add_entry(entry);
    if (index % transfers_per_commit == 0 || index == transfer_count) writer.commit({});
  }
  const double seconds = to_seconds(Instant::clock::now() - start_time);
  fmt::print("wrote {} transfers in {:.0f} s, {:.0f} per second\n", transfer_count, seconds,
             static_cast<double>(transfer_count) / seconds);
}

void drop_cached_pages(const std::filesystem::path& file) {
  const int descriptor = ::open(file.c_str(), O_RDONLY | O_CLOEXEC);
  ::posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
  ::close(descriptor);
}

// Each query opens the database, as the command does.
void time_queries(const std::filesystem::path& file, std::string_view name, bool is_cached,
                  const std::function<std::uint64_t()>& draw_object) {
  std::vector<double> times_ms;
  std::size_t entry_count = 0;
  while (times_ms.size() < query_count) {
    const ObjectQuery query{.object = ObjectId{draw_object()}, .limit = query_limit};
    if (is_cached) {
      std::ignore = HistoryReader(file).read_object_history(query);
    } else {
      drop_cached_pages(file);
    }
    const Instant start_time = Instant::clock::now();
    entry_count += HistoryReader(file).read_object_history(query).size();
    times_ms.push_back(to_milliseconds(Instant::clock::now() - start_time));
  }
  std::ranges::sort(times_ms);
  fmt::print("{:<14} {:<8} {:>5} entries on average: median {:.2f} ms, maximum {:.2f} ms\n", name,
             is_cached ? "cached" : "uncached", entry_count / query_count,
             times_ms[query_count / 2], times_ms.back());
}

void run_benchmark(const std::filesystem::path& cluster_directory, std::size_t transfer_count) {
  const std::filesystem::path directory = get_history_directory(cluster_directory);
  const std::filesystem::path file = get_database_file(directory);
  if (std::filesystem::create_directories(directory)) fill_database(file, transfer_count);
  fmt::print("database: {} MiB\n", std::filesystem::file_size(file) >> 20U);
  std::mt19937_64 generator(2);
  for (const bool is_cached : {true, false}) {
    time_queries(file, "any item", is_cached,
                 [&] { return player_count + 1 + generator() % item_count; });
    time_queries(file, "busy item", is_cached,
                 [&] { return player_count + draw_rank(generator, item_count); });
    time_queries(file, "any player", is_cached, [&] { return 1 + generator() % player_count; });
  }
}

}  // namespace
}  // namespace nimbara::history

int main(int argument_count, char** arguments) {
  try {
    if (argument_count < 2) throw std::runtime_error("expected DIRECTORY [TRANSFER_COUNT]");
    nimbara::history::run_benchmark(arguments[1],
                                    argument_count > 2 ? std::stoull(arguments[2]) : 10'000'000);
    return 0;
  } catch (const std::exception& error) {
    std::fprintf(stderr, "history_benchmark: %s\n", error.what());
    return 1;
  }
}
