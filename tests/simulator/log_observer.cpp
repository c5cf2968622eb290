#include "tests/simulator/log_observer.h"

#include <boost/container_hash/hash.hpp>

#include "core/recovery_term.h"
#include "log_store/checkpointer.h"
#include "log_store/dump.h"
#include "log_store/replica_storage.h"

namespace nimbara {
namespace {

constexpr std::uint64_t state_comparison_interval = 16;  // Entries.
constexpr std::uint64_t restore_interval = 64;
constexpr std::uint64_t checkpoint_interval = 256;

std::size_t hash_state(const proto::ShardState& state) {
  return std::hash<std::string>{}(state.SerializeAsString());
}

}  // namespace

void LogObserver::observe_entry(const std::string& address, const Authority& authority,
                                const raft::Entry& entry, const ApplyResult* result, Instant now) {
  if (!violations_.empty()) return;
  if (!dump_.empty() && has_recovery_between(dump_.back().term(), to_number(entry.term)))
    truncate_log(entry.index);
  std::size_t hash = std::hash<std::string>{}(*entry.payload);
  boost::hash_combine(hash, entry.term);
  boost::hash_combine(hash, result == nullptr ? -1 : result->verdict);

  const std::uint64_t index = to_number(entry.index);
  if (entry.index == get_successor(get_last_index())) {
    entry_hashes_.push_back(hash);
    save_times_.push_back(now);
    append_entry(authority, entry, result);
    // An outbox entry that a release drops wrongly is usually imported soon after anyway.
    if (index % checkpoint_interval == 0 ||
        !dump_.back().record().release_entries().groups().empty()) {
      append_checkpoint(authority);
    }
  } else if (entry.index > get_last_index() || entry_hashes_[index - 1] != hash) {
    violations_.push_back(fmt::format("P2: {} applied another entry at index {}", address, index));
  }
  if (index % state_comparison_interval == 0) compare_state(address, authority);
}

std::vector<proto::DumpEntry> LogObserver::make_timed_dump() const {
  std::vector<proto::DumpEntry> dump = dump_;
  for (proto::DumpEntry& entry : dump) {
    if (!entry.has_record()) continue;
    entry.mutable_record()->set_wall_time_us(
        to_microseconds(get_save_time(LogIndex{entry.index()}).time_since_epoch()));
  }
  return dump;
}

std::size_t LogObserver::get_log_hash() const { return boost::hash_value(entry_hashes_); }

void LogObserver::truncate_log(LogIndex index) {
  std::erase_if(dump_, [&](const auto& entry) { return LogIndex{entry.index()} >= index; });
  entry_hashes_.resize(to_number(index) - 1);
  save_times_.resize(to_number(index));
  state_hashes_.erase(state_hashes_.lower_bound(index), state_hashes_.end());
}

void LogObserver::append_entry(const Authority& authority, const raft::Entry& entry,
                               const ApplyResult* result) {
  proto::DumpEntry& element = dump_.emplace_back();
  element.set_index(to_number(entry.index));
  element.set_term(to_number(entry.term));
  if (result == nullptr) return;
  *element.mutable_record() = parse_record(*entry.payload);
  add_apply_result(authority, *result, element);
  // No fault makes a node send an invalid record; it can only be late.
  if (element.record().has_session_record() && result->verdict > proto::VERDICT_SESSION_CLOSED) {
    violations_.push_back(fmt::format("entry {} is rejected with {}: {}", element.index(),
                                      proto::Verdict_Name(result->verdict),
                                      result->rejection_detail));
  }
}

void LogObserver::compare_state(const std::string& address, const Authority& authority) {
  const proto::ShardState state = authority.take_snapshot().to_proto();
  const std::size_t hash = hash_state(state);
  const auto [entry, is_first] = state_hashes_.emplace(LogIndex{state.index()}, hash);
  if (entry->second != hash) {
    violations_.push_back(
        fmt::format("P3: {} has another state at index {}", address, state.index()));
  }
  if (is_first && state.index() % restore_interval == 0) check_restore(authority, hash);
}

void LogObserver::append_checkpoint(const Authority& authority) {
  proto::DumpEntry checkpoint;
  checkpoint.set_index(dump_.back().index());
  checkpoint.set_term(dump_.back().term());
  *checkpoint.mutable_checkpoint() = authority.take_snapshot().to_proto();
  dump_.push_back(std::move(checkpoint));
}

// A replica restarts from few of its checkpoints, so this loads many more.
void LogObserver::check_restore(const Authority& authority, std::size_t expected_hash) {
  const LogIndex index = authority.get_metadata().index;
  try {
    const Authority restored(parse_shard_state(serialize_state(authority.take_snapshot()), index));
    if (hash_state(restored.take_snapshot().to_proto()) == expected_hash) return;
    violations_.push_back(
        fmt::format("P3: a checkpoint at index {} restores another state", to_number(index)));
  } catch (const std::exception& error) {
    violations_.push_back(fmt::format("P3: a checkpoint does not load: {}", error.what()));
  }
}

}  // namespace nimbara
