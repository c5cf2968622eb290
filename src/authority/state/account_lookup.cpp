#include "authority/state/account_lookup.h"

#include "protocol/codec/accounts.h"
#include "protocol/codec/user_rows.h"

namespace nimbara {

AccountState read_account(const AuthorityState& directory, std::string_view account) {
  AccountState state;
  if (!is_valid_account(account)) return state;
  const auto add_character = [&](const std::string& key, std::uint32_t number) {
    const ObjectId character = directory.keys.find_owner(key);
    if (character == ObjectId{}) return;
    state.characters.push_back(character);
    state.numbers.push_back(number);
    if (state.row.revision() != 0) return;
    const UserTable& users = directory.metadata.users;
    if (auto row = users.find_row(users.find_user(character))) state.row = *std::move(row);
  };
  const std::string first_key = make_account_key(account);
  add_character(first_key, 1);
  for (const std::uint32_t number : directory.keys.find_character_numbers(first_key))
    add_character(make_account_key(account, number), number);
  // A forced recovery may have given a key to another character.
  auto& characters = *state.row.mutable_characters();
  const auto lacks_key = [&](const proto::UserRow::Character& character) {
    return std::ranges::count(state.characters, ObjectId{character.id()}) == 0;
  };
  characters.erase(std::remove_if(characters.begin(), characters.end(), lacks_key),
                   characters.end());
  return state;
}

std::optional<std::string> find_account_name(const AuthorityState& directory, ObjectId character) {
  if (!directory.keys.has_key(character)) return std::nullopt;
  const std::optional<AccountKey> key = parse_account_key(directory.keys.get_key(character));
  if (!key || !is_valid_account(key->account)) return std::nullopt;
  return std::string{key->account};
}

bool has_user(const AuthorityState& directory, ObjectId character) {
  if (!find_account_name(directory, character)) return false;
  const UserTable& users = directory.metadata.users;
  const std::optional<proto::UserRow> row = users.find_row(users.find_user(character));
  const proto::UserRow::Character* listed = row ? find_row_character(*row, character) : nullptr;
  return listed == nullptr || !listed->is_erased();
}

bool is_service_character(const AuthorityState& directory, ObjectId character) {
  if (!find_account_name(directory, character)) return false;
  const UserTable& users = directory.metadata.users;
  if (const auto row = users.find_row(users.find_user(character)))
    return row->access().is_service();
  const Object* object = directory.store.find(character);
  proto::ControllerState state;
  return object != nullptr && state.ParseFromString(object->data->controller_state()) &&
         state.access().is_service();
}

proto::ControllerState read_current_state(const AuthorityState& directory, ObjectId character,
                                          proto::ControllerState saved_state) {
  const std::optional<std::string> account = find_account_name(directory, character);
  const proto::UserRow row = account ? read_account(directory, *account).row : proto::UserRow();
  if (row.revision() == 0) return saved_state;
  proto::UserRow::Character unlisted;
  unlisted.set_deletion_wall_time_us(saved_state.user().deletion_wall_time_us());
  const proto::UserRow::Character* listed = find_row_character(row, character);
  write_user_copy(make_user_copy(row, listed != nullptr ? *listed : unlisted), saved_state);
  return saved_state;
}

}  // namespace nimbara
