// The facts from which staff choose what to return. The functions throw ApiError or
// std::invalid_argument.
#pragma once

#include "operations/console/return_source.h"
#include "operations/history/database/transfer_facts.h"

namespace nimbara::console {

inline constexpr std::size_t max_preview_source_count = 100;
inline constexpr std::size_t max_preview_receipt_count = 100;

// What a preview and a plan read.
struct ReturnInputs {
  std::function<std::optional<history::ObjectState>(ObjectId)> find_object;
  // Returns a snapshot with the entries of every state that find_object has returned so far.
  std::function<history::Database()> open_history;
  // Whether open_history lacks such entries, because it waits for a shard. Call it before that.
  std::function<bool()> is_history_stalled = [] { return false; };
};

// An entry that brought a holder the traced goods, and what that holder gave in it.
struct Arrival {
  history::Entry entry;
  std::vector<history::Entry> payments;
};

struct PreviewSource {
  ReturnSource goods;             // The most that one return may take.
  std::int64_t traced_count = 0;  // The part of goods.count that history::trace_units suggests.
  // The same, within the player's net deposit in a robbed stash, and without the other players' net
  // deposits if the holder is a stash.
  std::int64_t suggested_count = 0;
  std::string digest;                      // digest_source, for an item without a transfer.
  std::vector<std::string> missing_goods;  // That the item had at the transfer, and lacks now.
  std::vector<Arrival> arrivals;
  std::vector<history::StashTotal> stash_totals;  // If the holder is a stash or trunk.
};

struct ReturnPreview {
  std::uint64_t as_of_sequence = 0;  // The preview reflects every entry up to it.
  std::optional<history::Entry> transfer;
  std::vector<history::Loss> losses;
  std::vector<history::Entry> receipts;  // See history::list_receipts.
  std::vector<PreviewSource> sources;    // The receiving stack, traced ones, and then the others.
  // Why a return needs a confirmation. Without a warning, the first source has exactly the goods.
  std::vector<std::string> warnings;
};

// Returns the entry, if a return of its goods to `player` is possible.
[[nodiscard]] history::Entry read_returnable_transfer(history::Database& database,
                                                      std::uint64_t sequence, ObjectId player);
// Limits the count and the contents of `source` to what `transfer` has moved and staff have not
// returned. Only the contents of that time move with a bag, and none without `has_contents`.
[[nodiscard]] ReturnSource limit_source(history::Database& database, ReturnSource source,
                                        const history::Entry& transfer,
                                        std::vector<history::Loss> losses, bool has_contents);

[[nodiscard]] ReturnPreview preview_transfer(const ReturnInputs& inputs, std::uint64_t sequence,
                                             ObjectId player);
// For goods that staff name without a transfer.
[[nodiscard]] ReturnPreview preview_source(history::Database& database, ReturnSource source,
                                           ObjectId player, bool is_history_stalled);

void to_json(nlohmann::json& json, const Arrival& arrival);
void to_json(nlohmann::json& json, const PreviewSource& source);
void to_json(nlohmann::json& json, const ReturnPreview& preview);

}  // namespace nimbara::console
