#include "operations/backup/console_table_replay.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "log_store/replica_storage.h"
#include "objects/rejection.h"
#include "operations/console/table_format.h"

namespace nimbara::backup {
namespace {

std::int64_t get_change_count(const std::string& head_value) {
  return console::decode_head(head_value).value_or(console::Head()).change_count;
}

// A change that expects a later head follows a missing file. Any other rejection was the log's too.
void apply_change(const proto::ChangeConsole& change, ConsoleTable& table) try {
  std::ignore = table.apply_change(change);
} catch (const Rejection& rejection) {
  if (rejection.verdict == proto::VERDICT_STALE_EPOCH &&
      change.writes(0).key() == console::head_key &&
      get_change_count(change.expected_value()) >
          get_change_count(table.get_value(console::head_key))) {
    table.apply_writes(change);
  }
}

void replay_file(const BackupReader& file, ConsoleTable& table) {
  std::string state_bytes;
  file.read_blocks([&](const proto::BackupBlock& block) {
    if (block.has_state() && block.state().shard() == 0) {
      state_bytes += block.state().data();
      if (block.state().is_last()) {
        table.load_pages(parse_shard_state(std::exchange(state_bytes, {}),
                                           LogIndex{file.get_manifest().shards(0).start_index()}));
      }
    }
    const proto::BackupBlock::Entries& entries = block.entries();
    for (int index = 0; index < std::min(entries.shards_size(), entries.records_size()); ++index) {
      if (entries.shards(index) != 0) continue;
      const proto::Record record = parse_record(entries.records(index));
      if (record.has_change_console()) apply_change(record.change_console(), table);
    }
  });
}

}  // namespace

ConsoleTable replay_console_table(const std::vector<BackupChain>& chains,
                                  const BackupReader& file) {
  std::vector<const BackupReader*> files;
  for (const BackupChain& chain : chains) {
    for (const auto* list : {&chain.files, &chain.detached_files}) {
      for (const BackupReader& other : *list) {
        if (other.get_path() <= file.get_path() &&
            other.get_manifest().shards(0).log_id() == file.get_manifest().shards(0).log_id())
          files.push_back(&other);
      }
    }
  }
  std::ranges::sort(files, {}, &BackupReader::get_path);
  const auto try_replay_file = [&](const BackupReader& other, ConsoleTable& table) {
    try {
      replay_file(other, table);
      return true;
    } catch (const storage::DamageError& error) {
      if (other.get_path() == file.get_path()) throw;
      spdlog::warn("{}; its changes of staff members are unknown", error.what());
      return false;
    }
  };
  for (auto full = files.rbegin(); full != files.rend(); ++full) {
    ConsoleTable table;
    if (!(*full)->get_manifest().is_full() || !try_replay_file(**full, table)) continue;
    for (const BackupReader* later : std::ranges::subrange(full.base(), files.end())) {
      if (!later->get_manifest().is_full()) try_replay_file(*later, table);
    }
    return table;
  }
  throw storage::DamageError(file.get_path().string() + " follows no intact full file");
}

}  // namespace nimbara::backup
