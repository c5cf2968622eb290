#include "operations/console/eraser.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "authority/state/account_lookup.h"
#include "core/limits.h"
#include "game/actions/erasure.h"
#include "game/transaction/custom_fields.h"
#include "game/transaction/objects.h"
#include "operations/console/api_error.h"
#include "operations/console/table_format.h"
#include "operations/history/database/time_text.h"
#include "operations/history/follower/city_snapshot.h"

namespace nimbara::console {
namespace {

constexpr Duration min_pass_interval = 100ms;
constexpr Duration max_pass_interval = 10min;
// A request lists its erasure within this time, with the time of its entry in the staff log.
constexpr Duration mark_check_interval = 1s;
constexpr Duration command_timeout = 2s;
// Leaves the rest of the console's action window to the staff's other commands.
constexpr std::size_t max_in_flight_count = max_action_window * 3 / 4;
constexpr Duration window_poll_interval = 2ms;
// Their ids fit one action.
constexpr std::size_t max_pass_character_count = 256;
constexpr int max_offered_item_count = 512;
// A command migrates its target first, unless its node has yet to load the edit. The passes are
// limited, because a migration may fail for ever.
constexpr int max_migration_pass_count = 4;
constexpr auto eraser_name = "local:console";

// A migration may make any saved reference the subject of a personal field.
bool may_become_personal(const game::Content& content, const std::set<ObjectId>& characters,
                         const Object& object) {
  if (!game::needs_migration(content, object) ||
      std::ranges::none_of(content.find_type(object)->fields(), [](const auto& field) {
        return field.has_personal_to() || !field.entries_personal_to().empty();
      })) {
    return false;
  }
  const auto has_subject = [&](const auto& section) {
    return std::ranges::any_of(section.fields(), [&](const proto::Field& field) {
      return game::has_reference(field.value(), characters);
    });
  };
  return has_subject(game::get_public_state(*object.data)) ||
         has_subject(game::get_controller_state(*object.data)) ||
         has_subject(game::get_server_state(*object.data));
}

// Returns those of the keys of `offers` whose copies may concern `characters`.
std::set<ObjectId> select_personal_items(const game::Content& content,
                                         const history::CitySnapshot& snapshot,
                                         const std::set<ObjectId>& characters,
                                         const std::map<ObjectId, std::vector<ObjectId>>& offers,
                                         bool includes_unknown_subjects) {
  std::set<ObjectId> items;
  if (offers.empty()) return items;
  for (const auto& [item, recipients] : offers) {
    if (includes_unknown_subjects) items.insert(item);
  }
  snapshot.visit_objects([&](const Object& object, const history::CitySnapshot::Location&) {
    if (!offers.contains(object.id)) return;
    const std::set<ObjectId> subjects = game::list_subjects(content, object);
    if (std::ranges::any_of(subjects, [&](ObjectId id) { return characters.contains(id); })) {
      items.insert(object.id);
    } else if (!subjects.empty()) {
      items.erase(object.id);
    }
  });
  return items;
}

}  // namespace

void Eraser::run_passes(const std::stop_token& stop) {
  Duration interval = min_pass_interval;
  Instant pass_time;
  std::set<ObjectId> previous_characters;
  std::size_t previous_target_count = SIZE_MAX;
  while (sleep_for(min_pass_interval, stop)) {
    const bool is_primary = operations_.get_term() != 0;
    if (!is_primary && operations_.get_other_primary().empty()) continue;  // It is starting.
    if (is_primary) {
      start_marked_erasures();
      review_completed_erasures();
    } else {
      reviewed_version_.reset();
    }
    std::set<ObjectId> characters = history_.get_erasure_progress().unpurged_characters;
    characters.insert(reopened_characters_.begin(), reopened_characters_.end());
    if (!is_primary && !characters.empty()) {
      const std::set<ObjectId> reported = operations_.list_erased_characters(/*is_reported=*/true);
      std::erase_if(characters, [&](ObjectId id) { return !reported.contains(id); });
    }
    if (std::exchange(previous_characters, characters) != characters) {
      pass_time = {};
      previous_target_count = SIZE_MAX;
      migration_pass_count_ = 0;
    }
    if (characters.empty() || Instant::clock::now() < pass_time) continue;
    while (characters.size() > max_pass_character_count) characters.erase(characters.begin());
    bool has_progressed = false;
    try {
      list_.synchronize_list();  // The log gets the list before the commands, which remove the
                                 // names.
      if (!is_primary) {
        city_.require_current_state();
        purge_files(characters, stop);
        continue;
      }
      const auto is_erasure = [](const Operation& operation) {
        return operation.action.staff().has_erase();
      };
      if (std::ranges::any_of(operations_.list_pending(), is_erasure)) continue;
      const std::size_t target_count = run_pass(characters, stop);
      has_progressed = target_count < std::exchange(previous_target_count, target_count);
    } catch (const ApiError&) {
      continue;  // The city is unavailable.
    } catch (const std::exception& error) {
      spdlog::error("an erasure is incomplete, and will be retried: {}", error.what());
    }
    interval = has_progressed ? min_pass_interval : std::min(2 * interval, max_pass_interval);
    pass_time = Instant::clock::now() + interval;
  }
}

void Eraser::start_marked_erasures() {
  if (Instant::clock::now() < mark_check_time_) return;
  mark_check_time_ = Instant::clock::now() + mark_check_interval;
  const std::set<ObjectId> listed_characters = history_.get_erasure_progress().erased_characters;
  const std::set<ObjectId> previous_characters = std::exchange(unlisted_characters_, {});
  history::ErasureList list;
  std::map<std::string, std::set<ObjectId>> characters_by_account;
  history_.read_state([&](const history::CityState& state) {
    if (state.get_shards().empty()) return;
    const AuthorityState& directory = state.get_shards().front().authority.get_state();
    for (const ObjectId user : directory.metadata.users.list_unsettled_users()) {
      const proto::UserRow row = directory.metadata.users.find_row(user).value_or(proto::UserRow());
      for (const proto::UserRow::Character& character : row.characters()) {
        const ObjectId id{character.id()};
        if (!character.is_erased() || listed_characters.contains(id)) continue;
        unlisted_characters_.insert(id);
        const std::optional<std::string> account = find_account_name(directory, id);
        if (!account || !previous_characters.contains(id)) continue;
        characters_by_account[*account].insert(id);
        list[history::make_erased_character(id, *account)] =
            history::to_time_us(WallTime::clock::now());
      }
    }
  });
  try {
    if (list.empty()) return;
    confirm_requests(characters_by_account);
    history_.start_erasures(list);
  } catch (const std::exception& error) {
    spdlog::error("an erasure is not listed yet, and will be retried: {}", error.what());
  }
}

// A request names the user's first character.
void Eraser::confirm_requests(
    const std::map<std::string, std::set<ObjectId>>& characters_by_account) {
  std::vector<Operation> requests =
      operations_.list_operations(INT64_MAX, max_pass_character_count, erasure_request_command);
  for (const auto& entry : characters_by_account) {
    const std::set<ObjectId>& characters = entry.second;
    const auto request = std::ranges::find_if(requests, [&](const Operation& operation) {
      return operation.result == unknown_result &&
             std::ranges::any_of(characters, [&](ObjectId id) {
               return operation.arguments == describe_erased_characters({id});
             });
    });
    if (request != requests.end()) confirm_erasure_request(operations_, characters, *request);
  }
}

void Eraser::review_completed_erasures() {
  std::optional<std::uint64_t> version;
  history_.read_state([&](const history::CityState& state) {
    if (const auto* definition = state.find_definition()) version = definition->version();
  });
  if (version == reviewed_version_) return;
  migration_pass_count_ = 0;
  const history::ErasureProgress progress = history_.get_erasure_progress();
  std::set<ObjectId> characters;
  std::ranges::set_difference(progress.erased_characters, progress.unpurged_characters,
                              std::inserter(characters, characters.end()));
  try {
    if (!characters.empty()) {
      city_.require_current_state();
      // A restore has completed these, or the console has stopped just before their entry.
      std::ranges::set_intersection(
          characters, operations_.list_erased_characters(/*is_reported=*/false),
          std::inserter(reopened_characters_, reopened_characters_.end()));
      if (!find_targets(characters, /*includes_unmigrated=*/true,
                        /*includes_unknown_subjects=*/false)
               .empty())
        reopened_characters_.merge(characters);
    }
  } catch (const ApiError&) {
    return;  // The city is unavailable.
  } catch (const std::exception& error) {
    spdlog::error("the review of completed erasures has failed: {}", error.what());
  }
  reviewed_version_ = version;
}

std::size_t Eraser::run_pass(const std::set<ObjectId>& characters, const std::stop_token& stop) {
  city_.require_current_state();
  if (const Targets targets =
          find_targets(characters, migration_pass_count_ < max_migration_pass_count,
                       /*includes_unknown_subjects=*/true);
      !targets.empty()) {
    send_commands(characters, targets, stop);
    ++migration_pass_count_;
    return targets.size();
  }
  purge_files(characters, stop);
  operations_.insert_operation({.staff_name = eraser_name,
                                .command = "erased",
                                .arguments = describe_erased_characters(characters),
                                .result = success_result});
  return 0;
}

void Eraser::purge_files(const std::set<ObjectId>& characters, const std::stop_token& stop) {
  const std::uint64_t term = operations_.get_term();
  operations_.erase_personal_data(characters, history_.read_erasure_list());
  if (term != 0) {
    const bool is_saved = operations_.wait_until_saved();
    std::int64_t sequence = 0;
    operations_.read_database(
        [&](history::Database& database) { sequence = read_version(database).sequence; });
    for (bool is_read = false; !is_read;) {
      if (!is_saved || operations_.get_term() != term || !sleep_for(5 * window_poll_interval, stop))
        throw ApiError(ErrorStatus::unavailable, "the log lacks the redacted staff log");
      history_.read_state([&](const history::CityState& state) {
        const ConsoleTable& table = state.get_shards().front().authority.get_state().console;
        is_read =
            decode_head(table.get_value(head_key)).value_or(Head()).version.sequence >= sequence;
      });
    }
  }
  history_.purge_files(characters);
  std::erase_if(reopened_characters_, [&](ObjectId id) { return characters.contains(id); });
}

Eraser::Targets Eraser::find_targets(const std::set<ObjectId>& characters, bool includes_unmigrated,
                                     bool includes_unknown_subjects) const {
  const game::Content content(city_.get_definition());
  Targets targets;
  std::map<ObjectId, std::vector<ObjectId>> offer_recipients;  // By item.
  std::optional<history::CitySnapshot> snapshot;
  history_.read_state([&](const history::CityState& state) { snapshot.emplace(state); });
  snapshot->visit_objects(
      [&](const Object& object, const history::CitySnapshot::Location& location) {
        if (game::remove_personal_data(content, characters, object, location.root) ||
            (includes_unmigrated && may_become_personal(content, characters, object))) {
          targets.try_emplace(location.root);
        }
        for (const ObjectId item : game::list_offered_items_without_subject(content, object))
          offer_recipients[item].push_back(object.id);
      });
  for (const ObjectId item : select_personal_items(content, *snapshot, characters, offer_recipients,
                                                   includes_unknown_subjects)) {
    for (const ObjectId recipient : offer_recipients.at(item)) targets[recipient].insert(item);
  }
  // Target 0 stands for what is in transit: an item, or the notice that frees a key in shard 0.
  const auto& remote_keys = snapshot->get_shards().front().metadata.transfers.remote_keys;
  if (std::ranges::any_of(characters, [&](ObjectId id) { return remote_keys.find(id) != nullptr; }))
    targets.try_emplace(ObjectId{});
  return targets;
}

void Eraser::send_commands(const std::set<ObjectId>& characters, const Targets& targets,
                           const std::stop_token& stop) {
  Operation operation{.staff_name = eraser_name, .command = "erase_object"};
  proto::StaffCommand& command = *operation.action.mutable_staff();
  command.set_staff_name(eraser_name);
  command.set_reason("erased");
  for (const ObjectId id : characters) command.mutable_erase()->add_characters(to_number(id));
  // The characters are first, so that they stop adding data.
  std::vector<ObjectId> ordered_targets;
  for (const auto& [target, offered_items] : targets) {
    if (target != ObjectId{}) ordered_targets.push_back(target);
  }
  std::ranges::stable_partition(ordered_targets,
                                [&](ObjectId id) { return characters.contains(id); });
  for (const ObjectId target : ordered_targets) {
    operation.action.set_target(to_number(target));
    command.mutable_erase()->clear_offered_items();
    for (const ObjectId item : targets.at(target)) {
      if (command.erase().offered_items_size() < max_offered_item_count)
        command.mutable_erase()->add_offered_items(to_number(item));
    }
    operation.arguments = nlohmann::json{{"id", std::to_string(to_number(target))}}.dump();
    std::ignore = sender_.submit_operation(operation, Instant::clock::now() + command_timeout);
    while (sender_.get_in_flight_count() >= max_in_flight_count &&
           sleep_for(window_poll_interval, stop)) {
    }
    if (stop.stop_requested()) return;
  }
}

bool Eraser::sleep_for(Duration duration, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, duration, [] { return false; });
  return !stop.stop_requested();
}

void confirm_erasure_request(OperationLog& operations, const std::set<ObjectId>& characters,
                             Operation& request) {
  request.command = "erase";
  request.arguments = describe_erased_characters(characters);
  request.result = success_result;
  operations.update_operation(request);
}

std::string describe_erased_characters(const std::set<ObjectId>& characters) {
  std::vector<std::string> ids;
  ids.reserve(characters.size());
  for (const ObjectId id : characters) ids.push_back(std::to_string(to_number(id)));
  return nlohmann::json{{"characters", ids}}.dump();
}

}  // namespace nimbara::console
