// The methods of CityReader that read users.
#include <fmt/format.h>

#include "authority/state/account_lookup.h"
#include "game/actions/users.h"
#include "game/transaction/objects.h"
#include "operations/console/api_error.h"
#include "operations/console/city_reader.h"
#include "operations/history/follower/city_state.h"
#include "protocol/codec/user_rows.h"

namespace nimbara::console {
namespace {

// Until a user has a row, its first character has its access.
void copy_first_access(const history::CityState& city, ObjectId character,
                       proto::ControllerState& state) {
  const AuthorityState& directory = city.get_shards().front().authority.get_state();
  const std::optional<std::string> name = find_account_name(directory, character);
  if (!name) return;
  const AccountState account = read_account(directory, *name);
  if (account.row.revision() != 0 || account.characters.empty()) return;
  const ObjectId first = account.characters.front();
  const std::optional<ShardId> shard = city.locate_object(first);
  if (first == character || !shard) return;
  const Object& object = city.get_shards()[to_number(*shard)].authority.get_store().get(first);
  proto::UserCopy copy;
  *copy.mutable_access() = game::get_controller_state(*object.data).access();
  copy.set_deletion_wall_time_us(state.user().deletion_wall_time_us());
  write_user_copy(copy, state);
}

}  // namespace
namespace {

bool matches_choice(const UserCharacter& character, CharacterChoice choice) {
  if (choice == CharacterChoice::online) return character.is_online;
  return character.is_deleted == (choice == CharacterChoice::deleted);
}

}  // namespace

std::vector<UserCharacter> CityReader::list_characters(const std::string& account) const {
  AccountState state;
  service_->read_present_state([&](const history::CityState& city) {
    if (!city.get_shards().empty())
      state = read_account(city.get_shards().front().authority.get_state(), account);
  });
  std::vector<UserCharacter> characters;
  for (const ObjectId id : state.characters) {
    UserCharacter character{.id = id, .number = state.numbers[characters.size()]};
    if (const auto saved = service_->find_object(id)) {
      character.is_online = saved->object.layers() != 0;
      character.is_deleted =
          game::is_deleted(game::get_controller_state(saved->object.data()).user());
    }
    // While a deletion is pending, only the character knows its outcome.
    if (const auto* listed = find_row_character(state.row, id);
        listed != nullptr && !listed->deletion().is_pending()) {
      character.is_deleted = is_deleted(*listed);
    }
    characters.push_back(character);
  }
  return characters;
}

ObjectId CityReader::resolve_account(const std::string& account) const {
  std::vector<UserCharacter> characters = list_characters(account);
  if (characters.empty()) {
    require_current_shard({});
    characters = list_characters(account);  // The state may have caught up meanwhile.
  }
  if (!characters.empty()) return characters.front().id;
  throw ApiError(ErrorStatus::not_found, fmt::format("no account is named \"{}\"", account));
}

ObjectId CityReader::choose_character(const std::string& account, CharacterChoice choice) const {
  std::vector<UserCharacter> characters = list_characters(account);
  if (characters.empty()) return {};
  if (choice != CharacterChoice::shown &&
      (characters.size() > 1 || get_definition().player_limits().max_character_count() > 1)) {
    require_recent_users();
    characters = list_characters(account);
  }
  const auto select_characters = [&](CharacterChoice selection) {
    std::vector<UserCharacter> selected = characters;
    std::erase_if(selected, [&](const auto& other) { return !matches_choice(other, selection); });
    return selected;
  };
  std::vector<UserCharacter> candidates =
      select_characters(choice == CharacterChoice::shown ? CharacterChoice::online : choice);
  if (candidates.size() > 1 && choice != CharacterChoice::shown) {
    std::vector<std::string> names;
    names.reserve(candidates.size());
    for (const UserCharacter& character : candidates)
      names.push_back(fmt::format("{} (id:{})", character.number, to_number(character.id)));
    throw std::invalid_argument(
        fmt::format("account \"{}\" has several characters; `character` or an id must choose one "
                    "of {}",
                    account, fmt::join(names, ", ")));
  }
  // The command reports that the character is offline, or has no effect on an undeleted one.
  if (candidates.empty()) candidates = select_characters(CharacterChoice::undeleted);
  if (candidates.empty() && choice == CharacterChoice::shown) candidates = characters;
  if (!candidates.empty()) return candidates.front().id;
  throw ApiError(ErrorStatus::not_found,
                 fmt::format("every character of account \"{}\" is deleted", account));
}

proto::Object CityReader::add_user_state(proto::Object object) const {
  if (object.data().kind() != proto::KIND_PLAYER_CHARACTER) return object;
  service_->read_present_state([&](const history::CityState& city) {
    if (city.get_shards().empty()) return;
    const AuthorityState& directory = city.get_shards().front().authority.get_state();
    const ObjectId id{object.id()};
    proto::ControllerState state = game::get_controller_state(object.data());
    copy_first_access(city, id, state);
    object.mutable_data()->set_controller_state(
        read_current_state(directory, id, std::move(state)).SerializeAsString());
  });
  return object;
}

}  // namespace nimbara::console
