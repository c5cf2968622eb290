// One row of the history: a transfer or an event. docs/history.md describes the names.
#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "core/geometry.h"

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

// Units that a player has stored in a stash or trunk.
struct Deposit {
  Party depositor;
  std::int64_t quantity = 0;
};

struct Entry {
  std::uint64_t sequence = 0;  // Ascends in causal order over all shards; set by the database.
  ShardId shard{};
  std::uint64_t log_id = 0;
  LogIndex log_index{};
  // Among the record's events from 0; the entries that are derived from its operations from -1
  // down.
  std::int64_t ordinal = 0;
  std::int64_t time_us = 0;  // The leader's wall clock, since 1970.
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
  Party source;  // The direct holder or the payer.
  Party source_root;
  Party destination;
  Party destination_root;
  std::int64_t balance = 0;
  std::int64_t quantity = 0;
  MessageId message{};
  std::int64_t stack_offset = 0;  // If units join the stack `destination`: those that it had.
  // Whose units enter or leave a stash or trunk; set by the database.
  std::vector<Deposit> depositors;
  std::uint64_t fields_digest = 0;  // Of the item at that time; see history/fields_digest.h.
  // Those of its contents, if it changes its root with at most max_listed_content_count of them.
  std::map<ObjectId, std::uint64_t> content_digests;

  // Queries don't set the following.
  std::vector<ObjectId>
      related_ids;          // Objects other than the parties whose history lists this entry.
  bool is_deposit = false;  // The item goes from a player to a stash or trunk.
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

[[nodiscard]] std::string format_return_mark(const ReturnMark& mark,
                                             const std::optional<ReturnMark>& repaid_transfer = {});
[[nodiscard]] std::optional<ReturnMark> find_return_mark(const Entry& entry);
// Returns Restore.repaid_transfer of game.proto, with its owner as the recipient.
[[nodiscard]] std::optional<ReturnMark> find_repaid_transfer(const Entry& entry);

// Whether `entry` completes a move of goods from one root to another.
[[nodiscard]] bool changes_root(const Entry& entry);

// Both are for a transfer with an item. An item of quantity 0 counts as one unit.
[[nodiscard]] std::int64_t get_unit_count(const Entry& transfer);
[[nodiscard]] ObjectId get_receiving_stack(const Entry& transfer);

// Returns an id that is equal in every database and every delivery, and unique across restores.
[[nodiscard]] std::string get_entry_id(const Entry& entry);

// Object ids are decimal strings, since they exceed the integers of JavaScript.
void to_json(nlohmann::json& json, const Party& party);
void to_json(nlohmann::json& json, const Deposit& deposit);
void to_json(nlohmann::json& json, const Entry& entry);

// Returns one line. Bytes that are not UTF-8 become U+FFFD.
[[nodiscard]] std::string format_json(const nlohmann::json& json);

}  // namespace nimbara::history
