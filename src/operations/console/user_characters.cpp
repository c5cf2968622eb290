#include "operations/console/user_characters.h"

#include "game/actions/users.h"
#include "game/transaction/objects.h"
#include "operations/console/api_error.h"
#include "protocol/codec/accounts.h"

namespace nimbara::console {
namespace {

using nlohmann::json;

std::vector<ObjectId> list_character_ids(const Backend& backend, const std::string& account) {
  std::vector<ObjectId> ids{backend.city.find_account(account)};
  while (ids.back() != ObjectId{})
    ids.push_back(backend.city.find_account(account, ids.size() + 1));
  ids.pop_back();
  return ids;
}

std::string_view get_status(const proto::Object& character) {
  if (game::is_deleted(game::get_controller_state(character.data()).user())) return "deleted";
  return character.layers() != 0 ? "online" : "offline";
}

bool matches_choice(std::string_view status, CharacterChoice choice) {
  if (choice == CharacterChoice::online) return status == "online";
  return (status == "deleted") == (choice == CharacterChoice::deleted);
}

}  // namespace

json list_user_characters(const Backend& backend, const std::string& account) {
  json characters = json::array();
  for (const ObjectId id : list_character_ids(backend, account)) {
    json summary{{"id", std::to_string(to_number(id))}, {"account", account}};
    if (const auto state = backend.history.find_object(id)) {
      summary = summarize_object(state->object);
      summary.erase("position");
      summary["status"] = get_status(state->object);
    }
    summary["character"] = characters.size() + 1;
    characters.push_back(std::move(summary));
  }
  return characters;
}

ObjectId resolve_character(const Backend& backend, const json& arguments, CharacterChoice choice) {
  const std::string account = arguments["account"];
  const ObjectId first_id = backend.city.resolve_account(account);
  std::vector<ObjectId> ids = list_character_ids(backend, account);
  if (arguments.contains("character")) {
    const std::size_t number = arguments["character"];
    if (number <= ids.size()) return ids[number - 1];
    backend.city.require_current_shard({});
    if (const ObjectId id = backend.city.find_account(account, number); id != ObjectId{}) return id;
    throw ApiError(ErrorStatus::not_found,
                   fmt::format("account \"{}\" has no character {}", account, number));
  }
  if (ids.size() == 1) return ids.front();
  const std::size_t count = ids.size();
  std::erase_if(ids, [&](ObjectId id) {
    const auto state = backend.history.find_object(id);
    return state && !matches_choice(get_status(state->object), choice);
  });
  if (ids.size() <= 1) return ids.empty() ? first_id : ids.front();
  throw std::invalid_argument(
      fmt::format("account \"{}\" has several characters; `character` must choose one of 1 to {}",
                  account, count));
}

}  // namespace nimbara::console
