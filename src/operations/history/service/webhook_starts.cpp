#include "operations/history/service/webhook_starts.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "net/files.h"
#include "storage/files.h"
#include "storage/posix_file_system.h"

namespace nimbara::history {

bool WebhookStart::follows_entry(const Entry& entry) const {
  const std::size_t shard = to_number(entry.shard);
  return entry.time_us < time_us && (shard >= indexes.size() || indexes[shard] == LogIndex{} ||
                                     entry.log_index <= indexes[shard]);
}

WebhookStarts::WebhookStarts(std::filesystem::path file)
    : file_(std::move(file)), is_file_new_(!std::filesystem::exists(file_)) {
  if (is_file_new_) {
    try {
      write_file();
    } catch (const std::runtime_error& error) {
      spdlog::warn("{}; a webhook will need this file", error.what());
    }
    return;
  }
  try {
    for (const nlohmann::json& start : nlohmann::json::parse(net::read_file(file_)))
      starts_[start.at("name")] = {start.at("time_us"), start.at("indexes"),
                                   start.value("may_be_older", false)};
  } catch (const nlohmann::json::exception& error) {
    throw std::runtime_error(
        fmt::format("{} is damaged, and may be deleted: {}", file_.string(), error.what()));
  }
}

void WebhookStarts::add_webhook(const std::string& name, std::int64_t time_us, bool may_be_older) {
  if (starts_.try_emplace(name, WebhookStart{time_us, {}, may_be_older}).second) write_file();
}

bool WebhookStarts::record_index(ShardId shard, LogIndex index) {
  return set_index(shard, index, /*may_lower=*/false);
}

bool WebhookStarts::lower_index(ShardId shard, LogIndex index) {
  return set_index(shard, index, /*may_lower=*/true);
}

bool WebhookStarts::set_index(ShardId shard, LogIndex index, bool may_lower) {
  bool has_changed = false;
  for (auto& [name, start] : starts_) {
    if (may_lower && !start.may_be_older) continue;
    if (to_number(shard) >= start.indexes.size()) start.indexes.resize(to_number(shard) + 1);
    LogIndex& saved_index = start.indexes[to_number(shard)];
    if (index == LogIndex{} || (saved_index != LogIndex{} && !(may_lower && index < saved_index)))
      continue;
    saved_index = index;
    has_changed = true;
  }
  if (has_changed) write_file();
  return has_changed;
}

void WebhookStarts::write_file() const {
  nlohmann::json starts = nlohmann::json::array();
  for (const auto& [name, start] : starts_) {
    starts.push_back({{"name", name},
                      {"time_us", start.time_us},
                      {"indexes", start.indexes},
                      {"may_be_older", start.may_be_older}});
  }
  storage::PosixFileSystem file_system;
  storage::write_file_atomically(file_system, file_, format_json(starts) + "\n");
}

}  // namespace nimbara::history
