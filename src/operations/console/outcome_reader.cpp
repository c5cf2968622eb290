#include "operations/console/outcome_reader.h"

#include <nlohmann/json.hpp>
#include <ranges>

#include "operations/history/follower/city_state.h"

namespace nimbara::console {
namespace {

constexpr Duration search_interval = 1s;  // A search reads every pending message.

}  // namespace

void OutcomeReader::finish_commands() {
  const bool is_recorded = !ended_operations_.empty() && has_recorded_end_indexes();
  read_outcomes();
  if (is_recorded) {
    for (const std::int64_t id : std::exchange(ended_operations_, {})) {
      log_->finish_operation(id, unknown_result,
                             R"("the command has ended, but the history lacks its outcome")");
    }
  } else if (ended_operations_.empty() && Instant::clock::now() >= next_search_time_) {
    find_ended_commands();
    next_search_time_ = Instant::clock::now() + search_interval;
  }
}

void OutcomeReader::find_ended_commands() {
  std::vector<Operation> pending = log_->list_pending();
  std::erase_if(pending, [](const Operation& operation) { return !operation.is_accepted; });
  // Until every shard has passed its checkpoint, the shards' states may be no consistent cut.
  if (pending.empty() || std::ranges::any_of(service_->get_status().shards,
                                             &history::ServiceStatus::Shard::is_starting))
    return;
  service_->read_state([&](const history::CityState& state) {
    const proto::WorldDefinition* definition = state.find_definition();
    if (definition == nullptr || std::ssize(state.get_shards()) < definition->districts_size())
      return;
    const std::set<history::CommandId> running = state.list_running_commands();
    for (const Operation& operation : pending) {
      if (operation.action_sequence <= state.get_last_action_sequence(operation.actor) &&
          !running.contains({operation.actor, operation.action_sequence})) {
        ended_operations_.push_back(operation.id);
      }
    }
    end_indexes_.clear();
    for (const auto& shard : state.get_shards()) end_indexes_.push_back(shard.get_index());
  });
}

bool OutcomeReader::has_recorded_end_indexes() const {
  const std::vector<history::ShardProgress> shards = service_->get_reader().read_progress();
  return std::ranges::equal(shards, end_indexes_, std::greater_equal(),
                            &history::ShardProgress::log_index);
}

// The operations are listed again after the entries are read, so each outcome finds its operation.
void OutcomeReader::read_outcomes() {
  const std::vector<history::Entry> unrecorded_outcomes = service_->take_unrecorded_outcomes();
  const std::vector<Operation> pending = log_->list_pending();
  const auto is_command = [](const Operation& operation) { return operation.action.has_staff(); };
  const auto first_command = std::ranges::find_if(pending, is_command);
  if (first_command == pending.end()) return;
  const ObjectId actor =
      std::ranges::max(pending | std::views::filter(is_command), {}, &Operation::id).actor;
  const nlohmann::json actor_json{{"object", std::to_string(to_number(actor))}};

  std::map<std::uint64_t, std::int64_t> codes;  // By action sequence.
  // Returns whether `entry` is older than every pending command's outcome.
  const auto read_entry = [&](const history::Entry& entry) {
    if (entry.name != "staff_outcome" && entry.name != "staff_action") return false;
    // A script can emit an event of the same name, with any payload.
    nlohmann::json payload = nlohmann::json::parse(entry.payload, nullptr, false);
    if (!payload.is_object() || payload["actor"] != actor_json ||
        !payload["action_sequence"].is_number() || !payload["result"].is_number()) {
      return false;
    }
    const std::uint64_t sequence = payload["action_sequence"];
    if (entry.name == "staff_action") return sequence <= first_command->action_sequence;
    codes[sequence] = payload["result"];
    return false;
  };
  std::ranges::for_each(unrecorded_outcomes, read_entry);
  std::uint64_t newest_sequence = read_sequence_;
  history::ObjectQuery query{.object = actor};
  for (bool has_more = true; has_more;) {
    const std::vector<history::Entry> entries = service_->get_reader().read_object_history(query);
    has_more = entries.size() == query.limit && entries.front().sequence > read_sequence_;
    for (const history::Entry& entry : entries) {
      newest_sequence = std::max(newest_sequence, entry.sequence);
      query.before_sequence = std::min(query.before_sequence, entry.sequence);
      if (read_entry(entry)) has_more = false;
    }
  }
  read_sequence_ = newest_sequence;
  for (const Operation& operation : log_->list_pending()) {
    const auto code = codes.find(operation.action_sequence);
    if (is_command(operation) && operation.actor == actor && code != codes.end()) {
      log_->finish_operation(operation.id, get_result_name(code->second));
    }
  }
}

}  // namespace nimbara::console
