#include "operations/console/eraser.h"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "core/limits.h"
#include "game/actions/erasure.h"
#include "game/transaction/custom_fields.h"
#include "game/transaction/objects.h"
#include "operations/console/api_error.h"
#include "operations/history/follower/city_snapshot.h"

namespace nimbara::console {
namespace {

constexpr Duration min_pass_interval = 100ms;
constexpr Duration max_pass_interval = 10min;
constexpr Duration command_timeout = 2s;
// Leaves the rest of the console's action window to the staff's other commands.
constexpr std::size_t max_in_flight_count = max_action_window * 3 / 4;
constexpr Duration window_poll_interval = 2ms;
// Their ids fit one action.
constexpr std::size_t max_pass_character_count = 256;
constexpr auto eraser_name = "local:console";

bool has_reference(const proto::Value& value, const std::set<ObjectId>& characters) {
  return characters.contains(ObjectId{value.object()}) ||
         std::ranges::any_of(
             value.list().elements(),
             [&](const auto& element) { return has_reference(element, characters); }) ||
         std::ranges::any_of(value.table().fields(), [&](const auto& field) {
           return has_reference(field.value(), characters);
         });
}

// A migration may make any saved reference the subject of a personal field.
bool may_become_personal(const game::Content& content, const std::set<ObjectId>& characters,
                         const Object& object) {
  if (!game::needs_migration(content, object) ||
      std::ranges::none_of(content.find_type(object)->fields(),
                           &proto::FieldDefinition::has_personal_to)) {
    return false;
  }
  const auto has_subject = [&](const auto& section) {
    return std::ranges::any_of(section.fields(), [&](const proto::Field& field) {
      return has_reference(field.value(), characters);
    });
  };
  return has_subject(game::get_public_state(*object.data)) ||
         has_subject(game::get_controller_state(*object.data)) ||
         has_subject(game::get_server_state(*object.data));
}

}  // namespace

void Eraser::run_passes(const std::stop_token& stop) {
  Duration interval = min_pass_interval;
  Instant pass_time;
  std::set<ObjectId> previous_characters;
  std::size_t previous_target_count = SIZE_MAX;
  while (sleep_for(min_pass_interval, stop)) {
    review_completed_erasures();
    std::set<ObjectId> characters = history_.get_erasure_progress().unpurged_characters;
    characters.insert(reopened_characters_.begin(), reopened_characters_.end());
    if (std::exchange(previous_characters, characters) != characters) {
      pass_time = {};
      previous_target_count = SIZE_MAX;
    }
    if (characters.empty() || Instant::clock::now() < pass_time) continue;
    while (characters.size() > max_pass_character_count) characters.erase(characters.begin());
    bool has_progressed = false;
    try {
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

void Eraser::review_completed_erasures() {
  std::optional<std::uint64_t> version;
  history_.read_state([&](const history::CityState& state) {
    if (const auto* definition = state.find_definition()) version = definition->version();
  });
  if (version == reviewed_version_) return;
  migrated_characters_.clear();
  const history::ErasureProgress progress = history_.get_erasure_progress();
  std::set<ObjectId> characters;
  std::ranges::set_difference(progress.erased_characters, progress.unpurged_characters,
                              std::inserter(characters, characters.end()));
  try {
    if (!characters.empty()) {
      city_.require_current_state();
      if (!find_targets(characters, /*includes_unmigrated=*/false).empty())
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
  // A command migrates its target first. One attempt must do, because a migration may fail for
  // ever.
  if (const std::set<ObjectId> targets =
          find_targets(characters, /*includes_unmigrated=*/migrated_characters_ != characters);
      !targets.empty()) {
    send_commands(characters, targets, stop);
    migrated_characters_ = characters;
    return targets.size();
  }
  operations_.erase_personal_data(characters, history_.read_erasure_list());
  history_.purge_files(characters);
  std::erase_if(reopened_characters_, [&](ObjectId id) { return characters.contains(id); });
  operations_.insert_operation({.staff_name = eraser_name,
                                .command = "erased",
                                .arguments = describe_erased_characters(characters),
                                .result = success_result});
  return 0;
}

std::set<ObjectId> Eraser::find_targets(const std::set<ObjectId>& characters,
                                        bool includes_unmigrated) const {
  const game::Content content(city_.get_definition());
  std::set<ObjectId> targets;
  std::optional<history::CitySnapshot> snapshot;
  history_.read_state([&](const history::CityState& state) { snapshot.emplace(state); });
  snapshot->visit_objects(
      [&](const Object& object, const history::CitySnapshot::Location& location) {
        if (game::remove_personal_data(content, characters, object, location.root) ||
            (includes_unmigrated && may_become_personal(content, characters, object))) {
          targets.insert(location.root);
        }
      });
  // Target 0 stands for what is in transit: an item, or the notice that frees a key in shard 0.
  const auto& remote_keys = snapshot->get_shards().front().metadata.transfers.remote_keys;
  if (std::ranges::any_of(characters, [&](ObjectId id) { return remote_keys.find(id) != nullptr; }))
    targets.insert(ObjectId{});
  return targets;
}

void Eraser::send_commands(const std::set<ObjectId>& characters, const std::set<ObjectId>& targets,
                           const std::stop_token& stop) {
  Operation operation{.staff_name = eraser_name, .command = "erase_object"};
  proto::StaffCommand& command = *operation.action.mutable_staff();
  command.set_staff_name(eraser_name);
  command.set_reason("erased");
  for (const ObjectId id : characters) command.mutable_erase()->add_characters(to_number(id));
  // The characters are first, so that they stop adding data.
  std::vector<ObjectId> ordered_targets(targets.upper_bound(ObjectId{}), targets.end());
  std::ranges::stable_partition(ordered_targets,
                                [&](ObjectId id) { return characters.contains(id); });
  for (const ObjectId target : ordered_targets) {
    operation.action.set_target(to_number(target));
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

std::string describe_erased_characters(const std::set<ObjectId>& characters) {
  std::vector<std::string> ids;
  ids.reserve(characters.size());
  for (const ObjectId id : characters) ids.push_back(std::to_string(to_number(id)));
  return nlohmann::json{{"characters", ids}}.dump();
}

}  // namespace nimbara::console
