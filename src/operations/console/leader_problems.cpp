#include "operations/console/leader_problems.h"

#include <fmt/core.h>

#include "protocol/codec/backup_status.h"
#include "protocol/codec/slow_machine.h"

namespace nimbara::console {

std::vector<std::string> list_leader_problems(std::size_t shard, const proto::Status& status) {
  constexpr std::uint64_t max_outbox_wait_ms = 10'000;
  std::vector<std::string> problems;
  if (status.has_recovery_fence()) {
    problems.push_back(fmt::format(
        "shard {} is fenced after a forced recovery; `nimbara status` shows the cause", shard));
  }
  if (status.outbox_wait_ms() > max_outbox_wait_ms) {
    problems.push_back(
        fmt::format("shard {} can't pass groups and messages to another shard", shard));
  }
  if (status.restrictions().is_state_full()) {
    problems.push_back(fmt::format("shard {} is full, and refuses new objects", shard));
  }
  if (status.restrictions().is_message_backlog_full()) {
    problems.push_back(
        fmt::format("shard {} has too many pending messages, and refuses new ones", shard));
  } else if (const auto& senders = status.restrictions().blocked_senders(); !senders.empty()) {
    problems.push_back(
        fmt::format("shard {} refuses the messages of senders with too many pending ones (count: "
                    "{}, first: id:{})",
                    shard, senders.size(), senders[0]));
  }
  for (const auto& quarantine : status.quarantined_handlers()) {
    problems.push_back(
        fmt::format("the log rejected a batch of {}; it does not run until the next apply",
                    quarantine.handler()));
  }
  for (const proto::Status::RecoveryAccount& account : status.recovery_accounts()) {
    problems.push_back(fmt::format(
        "account id:{} holds undeliverable goods (cash: {}, items: {}); return them to a player",
        account.id(), account.balance(), account.item_count()));
  }
  for (const proto::SlowMachine& machine : status.slow_machines()) {
    problems.push_back(describe_slow_machine(machine));
  }
  if (has_backup_problem(status.backup()))
    problems.push_back("backup: " + describe_backup(status.backup()));
  return problems;
}

}  // namespace nimbara::console
