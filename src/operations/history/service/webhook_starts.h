// The point at which each webhook's name was first configured. Its file is outside the history
// directory, so a rebuilt history omits neither more nor fewer entries than the former one.
#pragma once

#include <filesystem>
#include <map>
#include <vector>

#include "operations/history/database/entry.h"

namespace nimbara::history {

struct WebhookStart {
  std::int64_t time_us = 0;  // The console's wall time; 0 if no entry precedes the start.
  // By shard, the index of the console's first cursor record since then; 0 until it is saved.
  std::vector<LogIndex> indexes;
  // After the loss of a former console's disk, the name may be as old as that console.
  bool may_be_older = false;

  // Both must agree, because the clocks may differ, and a replica may answer late.
  [[nodiscard]] bool follows_entry(const Entry& entry) const;
};

// Each change is durable when its method returns.
class WebhookStarts {
 public:
  // Creates `file` if it is missing, and throws std::runtime_error if it is malformed.
  explicit WebhookStarts(std::filesystem::path file);

  [[nodiscard]] bool is_file_new() const { return is_file_new_; }
  // Has no effect if `name` has a start.
  void add_webhook(const std::string& name, std::int64_t time_us, bool may_be_older = false);
  // Sets the index of `shard` in each start that lacks it. Returns whether any did.
  [[nodiscard]] bool record_index(ShardId shard, LogIndex index);
  // Sets it in each start with may_be_older that lacks it, or has a higher one.
  [[nodiscard]] bool lower_index(ShardId shard, LogIndex index);
  [[nodiscard]] const std::map<std::string, WebhookStart>& get_starts() const { return starts_; }
  [[nodiscard]] const WebhookStart& get_start(const std::string& name) const {
    return starts_.at(name);
  }

 private:
  bool set_index(ShardId shard, LogIndex index, bool may_lower);
  void write_file() const;

  std::filesystem::path file_;
  bool is_file_new_;
  std::map<std::string, WebhookStart> starts_;
};

[[nodiscard]] inline std::filesystem::path get_webhook_start_file(
    const std::filesystem::path& cluster_directory) {
  return cluster_directory / "webhook_starts.json";
}

}  // namespace nimbara::history
