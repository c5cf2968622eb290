// One row of the history: a transfer or an event. docs/operations/history.md describes the names.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "core/geometry.h"
#include "operations/history/database/item_goods.h"

namespace nimbara::history {

struct Location {
  InstanceId instance{};
  double x_m = 0;
  double y_m = 0;
  double z_m = 0;
};

struct Party {
  ObjectId id{};    // 0 if the entry has no such party.
  std::string key;  // Its unique key, such as "account:ada"; set by queries.
};

// The cash, or the units of one name, that a player has ever moved at one stash or trunk.
struct StashTotal {
  Party player;
  std::int64_t stored_count = 0;  // Without what staff have returned of it to other players.
  std::int64_t taken_count = 0;
  std::int64_t returned_count = 0;  // To this player, by staff.
};

// How much of a transfer staff have returned.
enum class ReturnState : std::uint8_t { none, partial, complete };

struct Entry {
  std::uint64_t sequence = 0;  // Ascends in causal order over all shards; set by the database.
  ShardId shard{};
  std::uint64_t log_id = 0;
  LogIndex log_index{};
  // Among the record's events from 0; the entries that are derived from its operations from -1
  // down.
  std::int64_t ordinal = 0;
  int transaction_index = 0;  // In its batch.
  std::int64_t time_us = 0;   // The leader's wall clock, since 1970.
  bool is_transfer = false;
  std::string name;  // "transfer.move", "login", "chat", ...
  std::optional<Location> location;

  Party actor;
  std::string action;
  std::string arguments;  // JSON, or empty.
  std::string payload;    // JSON, or empty. That of a transfer is a ReturnMark.
  std::string audience;   // JSON, or empty.

  Party item;
  std::string item_name;
  std::string item_type;  // As ItemGoods::type.
  Party source;           // The direct holder or the payer.
  Party source_root;
  Party destination;
  Party destination_root;
  std::int64_t balance = 0;
  std::int64_t quantity = 0;
  MessageId message{};
  std::int64_t stack_offset = 0;  // If units join the stack `destination`: those that it had.
  // The contents of a whole item that changes its root with at most max_listed_content_count of
  // them. Absent before schema version 4.
  std::optional<std::vector<ItemGoods>> contents;

  // These two describe the time of the query; see annotate_entries.
  ReturnState return_state = ReturnState::none;
  // The totals of the goods of a withdrawal from a stash or trunk.
  std::vector<StashTotal> stash_totals;

  bool is_provisional = false;  // See provisional_history.h. `sequence` then has no meaning.

  // Queries don't set the following.
  std::vector<ObjectId>
      related_ids;  // Objects other than the parties whose history lists this entry.
  // Whether each root is a stash or trunk.
  bool is_source_stash = false;
  bool is_destination_stash = false;
  bool is_staff_return = false;    // Also for a return without a ReturnMark.
  bool is_created_by_log = false;  // No transaction has created the item.
  // The player whose action began the chain of messages, or else an actor that is one; or 0.
  ObjectId causing_player{};
  bool is_actor_player = false;  // A character, and no service.
};

// The transfer that a staff return undoes.
struct ReturnMark {
  std::string id;
  std::uint64_t sequence = 0;
  ObjectId recipient{};

  bool operator==(const ReturnMark&) const = default;
};

[[nodiscard]] std::string format_return_mark(const ReturnMark& mark);
[[nodiscard]] std::optional<ReturnMark> find_return_mark(const Entry& entry);

// Whether `entry` completes a move of goods from one root to another.
[[nodiscard]] bool changes_root(const Entry& entry);

// Both are for a transfer with an item. An item of quantity 0 counts as one unit.
[[nodiscard]] std::int64_t get_unit_count(const Entry& transfer);
[[nodiscard]] ObjectId get_receiving_stack(const Entry& transfer);

// Returns the item, with the id of its receiving stack, and then its recorded contents.
[[nodiscard]] std::vector<ItemGoods> list_moved_items(const Entry& transfer);
// Includes the cash in the recorded contents.
[[nodiscard]] std::int64_t count_moved_cash(const Entry& transfer);
// Whether a whole item changes its root, and Entry::contents is absent.
[[nodiscard]] bool has_unrecorded_contents(const Entry& transfer);
// Returns the sum, or the largest integer if it would overflow. `second` is not negative.
[[nodiscard]] std::int64_t add_counts(std::int64_t first, std::int64_t second);

// Returns an id that is equal in every database and every delivery, and unique across restores.
[[nodiscard]] std::string get_entry_id(const Entry& entry);

// Object ids are decimal strings, since they exceed the integers of JavaScript.
void to_json(nlohmann::json& json, const Party& party);
void to_json(nlohmann::json& json, const ItemGoods& item);
void to_json(nlohmann::json& json, const StashTotal& total);
void to_json(nlohmann::json& json, const Entry& entry);

// Returns one line. Bytes that are not UTF-8 become U+FFFD.
[[nodiscard]] std::string format_json(const nlohmann::json& json);

}  // namespace nimbara::history
