#include "authority/state/user_table.h"

#include "core/check.h"
#include "objects/rejection.h"
#include "protocol/codec/user_rows.h"
#include "protocol/record.pb.h"

namespace nimbara {

std::optional<proto::UserRow> UserTable::find_row(ObjectId user) const {
  const std::string* bytes = rows_.find(user);
  proto::UserRow row;
  if (bytes == nullptr || !row.ParseFromString(*bytes)) return std::nullopt;
  return row;
}

void UserTable::put_row(const proto::UserRow& row) {
  const ObjectId user{row.id()};
  if (const std::optional<proto::UserRow> previous = find_row(user)) {
    for (const auto& character : previous->characters()) users_.erase(ObjectId{character.id()});
    character_count_ -= previous->characters_size();
  }
  unsettled_users_.erase(user);
  if (row.characters().empty()) return rows_.erase(user);
  character_count_ += row.characters_size();
  rows_.put(user, row.SerializeAsString());
  for (const auto& character : row.characters()) {
    users_.put(ObjectId{character.id()}, user);
    if (needs_report(row, character) || character.is_erased()) unsettled_users_.put(user, true);
  }
}

void UserTable::remove_character(ObjectId character) {
  std::optional<proto::UserRow> row = find_row(find_user(character));
  if (!row) return;
  auto& characters = *row->mutable_characters();
  const auto entry =
      std::ranges::find(characters, to_number(character), &proto::UserRow::Character::id);
  NIMBARA_CHECK(entry != characters.end(), "character {} is not in the row of its user {}",
                to_number(character), row->id());
  characters.erase(entry);
  row->set_revision(row->revision() + 1);
  put_row(*row);
}

void UserTable::save_rows(proto::ShardState& state) const {
  for (const ObjectId user : rows_.collect_sorted_ids()) state.add_users(*rows_.find(user));
}

void UserTable::load_rows(const proto::ShardState& state) {
  for (const std::string& bytes : state.users()) {
    proto::UserRow row;
    const auto has_row = [&](const proto::UserRow::Character& character) {
      return find_user(ObjectId{character.id()}) != ObjectId{};
    };
    if (!row.ParseFromString(bytes) || row.id() == 0 || rows_.find(ObjectId{row.id()}) != nullptr ||
        std::ranges::any_of(row.characters(), has_row)) {
      throw_rejection(proto::VERDICT_MALFORMED,
                      "the row of user {} is malformed, or repeats a user or a character",
                      row.id());
    }
    put_row(row);
  }
}

}  // namespace nimbara
