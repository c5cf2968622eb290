// What the tests of the history, the webhooks and the backups share.
#pragma once

#include "operations/history/database/queries.h"
#include "tests/system/process/test_city.h"

namespace nimbara {

// Appends `text` to the city's cluster.toml.
void append_configuration(const ClusterDirectory& directory, const std::string& text);

// `nimbara console` for a cluster directory.
class ConsoleProcess {
 public:
  explicit ConsoleProcess(ClusterDirectory directory) : directory_(std::move(directory)) {}

  // Waits until the database exists.
  void start_process(std::vector<std::string> arguments = {});
  void kill_process();
  // Sends SIGTERM, and returns the exit code.
  [[nodiscard]] int terminate_process();
  void wait_for_output(const std::string& text) const { commands_.wait_for_output(pid_, text); }
  // Waits until the database has the records that each shard has saved by now.
  void wait_until_current() const;
  [[nodiscard]] history::HistoryReader get_reader() const;

 private:
  ClusterDirectory directory_;
  CommandRunner commands_;
  pid_t pid_ = 0;
};

[[nodiscard]] std::vector<history::Entry> read_all_entries(const history::HistoryReader& reader);
// Returns "INDEX NAME ACTOR" for each entry of `shard` up to `last_index`.
[[nodiscard]] std::vector<std::string> describe_entries(const std::vector<history::Entry>& entries,
                                                        std::uint64_t last_index,
                                                        ShardId shard = {});
// Returns the same for the operations of `dump` that the load of a PlayerGroup causes.
[[nodiscard]] std::vector<std::string> describe_expected_entries(
    const std::vector<proto::DumpEntry>& dump, std::uint64_t last_index);

}  // namespace nimbara
