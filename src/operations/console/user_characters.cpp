#include "operations/console/user_characters.h"

#include <fmt/core.h>

#include "operations/console/api_error.h"

namespace nimbara::console {
namespace {

using nlohmann::json;

std::string_view get_status(const UserCharacter& character) {
  if (character.is_deleted) return "deleted";
  return character.is_online ? "online" : "offline";
}

}  // namespace

json list_user_characters(const Backend& backend, const std::string& account) {
  json characters = json::array();
  for (const UserCharacter& character : backend.city.list_characters(account)) {
    json summary{{"id", std::to_string(to_number(character.id))}, {"account", account}};
    if (const auto state = backend.history.find_object(character.id)) {
      summary = summarize_object(state->object);
      summary.erase("position");
      summary["status"] = get_status(character);
    }
    summary["character"] = character.number;
    characters.push_back(std::move(summary));
  }
  return characters;
}

ObjectId resolve_character(const Backend& backend, const json& arguments, CharacterChoice choice) {
  const std::string account = arguments["account"];
  std::ignore = backend.city.resolve_account(account);
  if (!arguments.contains("character")) return backend.city.choose_character(account, choice);
  const std::uint32_t number = arguments["character"];
  if (const ObjectId id = backend.city.find_account(account, number); id != ObjectId{}) return id;
  backend.city.require_current_shard({});
  if (const ObjectId id = backend.city.find_account(account, number); id != ObjectId{}) return id;
  throw ApiError(ErrorStatus::not_found,
                 fmt::format("account \"{}\" has no character {}", account, number));
}

}  // namespace nimbara::console
