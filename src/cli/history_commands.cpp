#include "cli/history_commands.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <iostream>
#include <nlohmann/json.hpp>

#include "cli/administrator_access.h"
#include "cli/termination_signals.h"
#include "cli/text_table.h"
#include "monitoring/metrics_server.h"
#include "operations/history/database/time_text.h"
#include "operations/history/service/provisional_history.h"
#include "operations/history/service/service.h"
#include "protocol/codec/accounts.h"

namespace nimbara::cli {
namespace {

using history::Entry;
using history::format_time;
using history::Party;

history::Configuration load_console_configuration(const ConsoleArguments& arguments) {
  if (!arguments.configuration_file.empty()) {
    return history::load_configuration(arguments.configuration_file);
  }
  const auto file = ClusterDirectory(arguments.cluster.directory).get_configuration_file();
  return std::filesystem::exists(file) ? history::load_configuration(file)
                                       : history::Configuration();
}

std::string describe_party(const Party& party) {
  if (party.id == ObjectId{}) return "-";
  if (const auto key = parse_account_key(party.key); key && key->character_number > 1)
    return fmt::format("{} (character {})", make_account_key(key->account), key->character_number);
  return party.key.empty() ? std::to_string(to_number(party.id)) : party.key;
}

std::string describe_holder(const Party& holder, const Party& root) {
  return holder.id == root.id ? describe_party(holder)
                              : describe_party(root) + "/" + describe_party(holder);
}

std::string describe_location(const std::optional<history::Location>& location) {
  if (!location) return "-";
  const std::string position = fmt::format("{:.1f},{:.1f}", location->x_m, location->y_m);
  return location->instance == InstanceId{}
             ? position
             : fmt::format("{}@{}", position, to_number(location->instance));
}

std::string describe_cause(const Entry& entry) {
  if (entry.action != "script" || entry.arguments.empty()) return entry.action;
  return nlohmann::json::parse(entry.arguments).value("/script/name"_json_pointer, entry.action);
}

std::string describe_contents(const Entry& entry) {
  if (!entry.is_transfer) return entry.payload;
  std::vector<std::string> parts;
  if (entry.quantity != 0) parts.push_back(fmt::format("{} x", entry.quantity));
  if (!entry.item_name.empty()) parts.push_back(entry.item_name);
  if (entry.item.id != ObjectId{}) parts.push_back("[" + describe_party(entry.item) + "]");
  if (entry.balance != 0) parts.push_back(fmt::format("{} cash", entry.balance));
  if (entry.return_state != history::ReturnState::none) {
    parts.emplace_back(entry.return_state == history::ReturnState::partial ? "(partly returned)"
                                                                           : "(returned)");
  }
  return fmt::to_string(fmt::join(parts, " "));
}

std::string format_entry_table(const std::vector<Entry>& entries) {
  std::vector<Row> rows{
      {"TIME", "ENTRY", "FROM", "TO", "POSITION", "ACTOR", "CAUSE", "SEQUENCE", "CONTENTS"}};
  for (const Entry& entry : entries) {
    rows.push_back(
        {format_time(entry.time_us), entry.name, describe_holder(entry.source, entry.source_root),
         describe_holder(entry.destination, entry.destination_root),
         describe_location(entry.location), describe_party(entry.actor), describe_cause(entry),
         entry.is_provisional ? "-" : std::to_string(entry.sequence), describe_contents(entry)});
  }
  return format_rows(rows);
}

void print_history_notes(const std::vector<history::ShardProgress>& shards,
                         const std::vector<history::Gap>& gaps) {
  for (const history::Gap& gap : gaps) {
    std::cout << fmt::format(
        "WARNING: shard {} has no history from {} to {}.\n", to_number(gap.shard),
        gap.start_us == 0 ? "its start" : format_time(gap.start_us), format_time(gap.end_us));
  }
  if (shards.empty()) return;
  const auto earliest = std::ranges::min_element(shards, {}, &history::ShardProgress::time_us);
  std::cout << fmt::format("Recorded up to {}.\n", format_time(earliest->time_us));
}

// The database does not say which of a user's characters are deleted.
void require_single_character(const history::HistoryReader& reader, const std::string& text,
                              ObjectId first_id) {
  const std::string account{parse_account_key(text).value_or(AccountKey{text}).account};
  if (text.find(character_number_separator) != std::string::npos ||
      reader.resolve_object(make_account_key(account)) != first_id) {
    return;
  }
  std::string choices = fmt::format("id:{}", to_number(first_id));
  std::uint32_t number = 2;
  for (; const auto id = reader.resolve_object(make_account_key(account, number)); ++number)
    choices += fmt::format(", id:{}", to_number(*id));
  if (number == 2) return;
  throw std::runtime_error(fmt::format("account \"{}\" has several characters; use one of {}",
                                       make_printable(account), choices));
}

}  // namespace

std::vector<std::string> get_first_shard_addresses(const AdministratorAccess& cluster) {
  if (!cluster.access.replica_addresses.empty()) return cluster.access.replica_addresses;
  return ClusterDirectory(cluster.directory).load_deployment().get_shard_addresses({});
}

void run_console(const ConsoleArguments& arguments) {
  bool is_reload_requested = false;
  const TerminationSignals signals([&] { is_reload_requested = true; });
  const auto directory = history::get_history_directory(arguments.cluster.directory);
  const console::ServerOptions options = make_server_options(arguments.cluster, arguments.server);
  if (!arguments.history_backup.empty() &&
      !std::filesystem::exists(history::get_database_file(directory))) {
    restore_history(arguments.history_backup, arguments.cluster.directory, directory,
                    [&] { return signals.wait_for_signal(0s); });
  }
  std::atomic<std::chrono::sys_seconds> certificate_expiry_time;  // The epoch without TLS.
  std::atomic<Instant> last_poll_time = Instant::max();           // A long start is no failure.
  std::atomic<bool> is_primary = false;
  const auto extend_report = [&](HealthReport& report) {
    report.add_metric("console_is_primary", "1 if it runs the operations and the webhooks",
                      is_primary.load());
    const Instant now = Instant::clock::now();
    report.main_thread_silence = now - std::min(now, last_poll_time.load());
    const std::chrono::sys_seconds expiry_time = certificate_expiry_time;
    if (expiry_time != std::chrono::sys_seconds()) add_certificate_health(expiry_time, report);
  };
  const history::HistoryService service(
      {directory, get_first_shard_addresses(arguments.cluster), load_credentials(arguments.cluster),
       load_console_configuration(arguments), arguments.cluster.access.metrics_address,
       extend_report, history::get_erasure_file(arguments.cluster.directory),
       history::get_webhook_start_file(arguments.cluster.directory)});
  spdlog::info("recording the history in {}", directory.string());
  console::Server server(options, service);
  spdlog::info("serving the console at {}", server.get_url());
  while (!signals.wait_for_signal(50ms)) {
    last_poll_time = Instant::clock::now();
    if (std::exchange(is_reload_requested, false)) server.reload_certificate();
    certificate_expiry_time =
        server.get_certificate_expiry_time().value_or(std::chrono::sys_seconds());
    service.check_running();
    server.poll();
    is_primary = server.is_primary();
  }
}

void run_history(const HistoryArguments& arguments) {
  const history::HistoryReader reader(
      history::get_database_file(history::get_history_directory(arguments.directory)));
  std::optional<ObjectId> object = reader.resolve_object(arguments.object);
  if (!object) object = history::resolve_provisional_object(reader, arguments.object);
  if (!object) {
    throw std::runtime_error(fmt::format("the history has no account or unique key \"{}\"",
                                         make_printable(arguments.object)));
  }
  require_single_character(reader, arguments.object, *object);
  const std::vector<history::ShardProgress> shards = reader.read_progress();
  auto [entries, provisional_entries] = history::read_present_history(
      reader, {.object = *object, .since_us = arguments.since_us, .limit = arguments.limit + 1});
  const bool has_more = entries.size() > arguments.limit;
  if (has_more) entries.erase(entries.begin());
  const bool has_more_provisional = provisional_entries.size() > arguments.limit;
  if (has_more_provisional) provisional_entries.erase(provisional_entries.begin());
  std::vector<history::Gap> gaps = reader.read_gaps();
  std::erase_if(gaps, [&](const history::Gap& gap) { return gap.end_us < arguments.since_us; });
  const std::vector<history::DroppedEvents> dropped_events = reader.read_dropped_events(*object);
  if (arguments.is_json) {
    nlohmann::json result{{"object", std::to_string(to_number(*object))},
                          {"entries", entries},
                          {"has_more", has_more},
                          {"gaps", gaps}};
    if (!dropped_events.empty()) result["dropped_events"] = dropped_events;
    if (has_more_provisional) result["has_more"] = result["has_more_provisional"] = true;
    if (!provisional_entries.empty()) result["provisional_entries"] = provisional_entries;
    std::cout << history::format_json(result) << '\n';
    return;
  }
  std::cout << fmt::format("Object {}. Entries: {}{}\n", to_number(*object), entries.size(),
                           has_more ? ", the latest; --limit shows more" : "");
  if (!entries.empty()) std::cout << format_entry_table(entries) << '\n';
  for (const auto& [name, until_us] : dropped_events) {
    std::cout << fmt::format("WARNING: {} events up to {} were dropped for their size.\n",
                             make_printable(name), format_time(until_us));
  }
  print_history_notes(shards, gaps);
  if (provisional_entries.empty()) return;
  std::cout << "\nThe history waits for a stopped shard, whose last entries may be missing. "
               "The latest entries since then:\n"
            << format_entry_table(provisional_entries) << '\n';
  if (has_more_provisional) std::cout << "Earlier ones are omitted; --limit shows more.\n";
}

}  // namespace nimbara::cli
