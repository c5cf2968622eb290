// Every rule over a user, as a function of its row. Wall times are in microseconds since 1970.
#pragma once

#include <map>

#include "authority/state/account_lookup.h"
#include "protocol/codec/user_rows.h"

namespace nimbara::shard {

using CharacterReports = std::map<ObjectId, proto::CharacterReport::Entry>;

// These return an empty string if the rules permit it.
[[nodiscard]] std::string find_creation_error(const proto::UserRow& row,
                                              const proto::PlayerLimits& limits,
                                              std::int64_t now_us);
[[nodiscard]] std::string find_deletion_error(const proto::UserRow& row, ObjectId character);
[[nodiscard]] std::string find_erasure_error(const proto::UserRow& row, bool ends_ban,
                                             std::int64_t now_us);

// Appends a character with id 0, and returns the ClaimKey that registers it.
[[nodiscard]] proto::ClaimKey add_character(proto::UserRow row, const std::string& account,
                                            std::uint64_t creation_id,
                                            const proto::WorldDefinition& definition,
                                            std::int64_t now_us);
void start_deletion(proto::UserRow& row, ObjectId character, std::uint64_t nonce,
                    const std::string& claims, std::int64_t now_us);
// Changes the row only if it returns RESULT_OK.
// `is_relayed` is as in MessagePayload.Staff.
[[nodiscard]] proto::ResultCode apply_user_command(proto::UserRow& row,
                                                   const proto::StaffCommand& command,
                                                   ObjectId target,
                                                   const proto::PlayerLimits& limits,
                                                   std::int64_t now_us, bool is_relayed = false);

// Returns the row with the characters that it lacks. `reports` has each of those.
[[nodiscard]] proto::UserRow complete_row(const AccountState& account,
                                          const CharacterReports& reports, std::int64_t now_us);
// `has_slot` means that shard 0 has saved a PlayerSlot for the character.
void apply_report(proto::UserRow& row, const proto::CharacterReport::Entry& report, bool has_slot);

// Returns whether `character` has yet to save the applied command `staff` before its outcome.
[[nodiscard]] bool delays_outcome(const proto::UserRow& row,
                                  const proto::UserRow::Character& character,
                                  const proto::MessagePayload::Staff& staff, bool has_slot);

// The compare-and-set that saves a changed copy of a row.
[[nodiscard]] proto::ChangeUser make_row_change(const proto::UserRow& row);

}  // namespace nimbara::shard
