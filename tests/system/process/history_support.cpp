#include "tests/system/process/history_support.h"

#include <csignal>
#include <fstream>

#include "operations/history/service/configuration.h"
#include "operations/launcher/city_status.h"

namespace nimbara {
namespace {

std::string get_expected_name(const proto::Operation& operation) {
  if (operation.has_send_message()) return "transfer.send";
  if (operation.has_consume_message()) return "transfer.deliver";
  if (operation.has_move_item()) return "transfer.move";
  if (!operation.has_change_login()) return "";
  return operation.change_login().nonce() == 0 ? "logout" : "login";
}

}  // namespace

void append_configuration(const ClusterDirectory& directory, const std::string& text) {
  std::ofstream(directory.get_configuration_file(), std::ios::app) << text;
}

void ConsoleProcess::start_process(std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), {"console", directory_.get_root()});
  pid_ = commands_.start_nimbara(std::move(arguments));
  wait_for_output("recording the history");
}

void ConsoleProcess::kill_process() {
  ::kill(pid_, SIGKILL);
  std::ignore = commands_.wait_for_exit(pid_);
}

int ConsoleProcess::terminate_process() {
  ::kill(pid_, SIGTERM);
  return commands_.wait_for_exit(pid_).exit_code;
}

void ConsoleProcess::wait_until_current() const {
  CityStatusClient client(directory_.load_deployment().list_shard_addresses(),
                          directory_.load_credentials(Role::administrator));
  CityStatus statuses;
  wait_until("every shard has a leader", [&] {
    statuses = client.fetch_statuses({}, 5s);
    return std::ranges::all_of(statuses, [](const auto& status) { return status.has_value(); });
  });
  wait_until("the history is current", [&] {
    return std::ranges::equal(get_reader().read_progress(), statuses,
                              [](const history::ShardProgress& progress, const auto& status) {
                                return to_number(progress.log_index) >= status->applied_index();
                              });
  });
}

history::HistoryReader ConsoleProcess::get_reader() const {
  return history::HistoryReader(
      history::get_database_file(history::get_history_directory(directory_.get_root())));
}

std::vector<history::Entry> read_all_entries(const history::HistoryReader& reader) {
  return reader.read_feed({.names = {"*"}, .limit = history::max_query_entry_count}).entries;
}

std::vector<std::string> describe_entries(const std::vector<history::Entry>& entries,
                                          std::uint64_t last_index, ShardId shard) {
  std::vector<std::string> lines;
  for (const history::Entry& entry : entries) {
    if (entry.shard != shard || to_number(entry.log_index) > last_index) continue;
    lines.push_back(
        fmt::format("{} {} {}", to_number(entry.log_index), entry.name, to_number(entry.actor.id)));
  }
  return lines;
}

std::vector<std::string> describe_expected_entries(const std::vector<proto::DumpEntry>& dump,
                                                   std::uint64_t last_index) {
  std::vector<std::string> lines;
  for (const proto::DumpEntry& entry : dump) {
    if (entry.index() > last_index || entry.verdict() != proto::VERDICT_ACCEPTED) continue;
    for (const proto::Object& object : entry.record().create_world().objects()) {
      if (object.holder() == 0 && object.data().balance() == 0) continue;
      lines.push_back(fmt::format("{} transfer.create 0", entry.index()));
    }
    for (const auto& transaction : entry.record().session_record().batch().transactions()) {
      const auto add_line = [&](const std::string& name) {
        if (name.empty()) return;
        lines.push_back(fmt::format("{} {} {}", entry.index(), name, transaction.actor()));
      };
      for (const auto& operation : transaction.operations()) add_line(get_expected_name(operation));
      for (const proto::Event& event : transaction.events()) add_line(event.name());
    }
  }
  return lines;
}

}  // namespace nimbara
