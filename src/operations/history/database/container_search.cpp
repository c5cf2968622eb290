#include "operations/history/database/container_search.h"

#include "core/containers.h"

namespace nimbara::history {
namespace {

// An entry that creates, moves or deletes a whole item.
struct ItemTransfer {
  std::uint64_t sequence = 0;  // 0 if the item has none.
  std::int64_t time_us = 0;
  ObjectId container{};  // The item that holds it afterwards, or 0.
};

// Visits each item's entries at most once, newest first.
class ContainerSearch {
 public:
  ContainerSearch(Database& database, const ObjectQuery& query, std::set<std::uint64_t>& sequences)
      : query_(query),
        sequences_(sequences),
        select_marker_(database.prepare(
            "SELECT 1 FROM participants WHERE object = ? AND sequence > ? AND sequence < ?")),
        // A root is never held, so its first entry as a root ends the scan.
        select_transfer_(database.prepare(
            "SELECT iif(item = ?1, sequence, 0), entries.time_us, "
            "iif(name IN ('transfer.create', 'transfer.split', 'transfer.move') AND "
            "item = ?1 AND destination != destination_root, destination, 0) "
            "FROM participants JOIN entries USING (sequence) WHERE object = ?1 AND sequence < ?2 "
            "AND (?1 IN (actor, source_root, destination_root) OR "
            "item = ?1 AND name NOT IN ('transfer.units', 'transfer.mint')) "
            "ORDER BY sequence DESC LIMIT 1")) {}

  // Searches the sequences between `begin` and `end`, both exclusive.
  void visit_item(ObjectId item, std::uint64_t begin, std::uint64_t end) {
    while (has_marker(std::max(begin, get_page_begin()), end)) {
      const ItemTransfer transfer = find_last_transfer(item, end);
      if (transfer.container != ObjectId{}) {
        visit_item(transfer.container, std::max(begin, transfer.sequence), end);
      }
      if (transfer.sequence <= begin) return;
      if (transfer.time_us >= query_.since_us) sequences_.insert(transfer.sequence);
      if (sequences_.size() > query_.limit) sequences_.erase(sequences_.begin());
      end = transfer.sequence;
    }
  }

 private:
  [[nodiscard]] std::uint64_t get_page_begin() const {
    return sequences_.size() < query_.limit ? 0 : *sequences_.begin();
  }

  [[nodiscard]] bool has_marker(std::uint64_t begin, std::uint64_t end) {
    return select_marker_.bind(unlisted_contents_marker, begin, end).step();
  }

  // `end` never increases for one item.
  [[nodiscard]] ItemTransfer find_last_transfer(ObjectId item, std::uint64_t end) {
    const auto [entry, is_new] = last_transfers_.try_emplace(item);
    ItemTransfer& transfer = entry->second;
    if (!is_new && transfer.sequence < end) return transfer;
    if (!select_transfer_.bind(item, end).step()) return transfer = {};
    return transfer = {select_transfer_.get_integer<std::uint64_t>(0),
                       select_transfer_.get_integer(1), select_transfer_.get_integer<ObjectId>(2)};
  }

  const ObjectQuery& query_;
  std::set<std::uint64_t>& sequences_;
  Statement select_marker_;
  Statement select_transfer_;
  HashMap<ObjectId, ItemTransfer> last_transfers_;
};

}  // namespace

void add_container_transfers(Database& database, const ObjectQuery& query,
                             std::set<std::uint64_t>& sequences) {
  ContainerSearch(database, query, sequences).visit_item(query.object, 0, query.before_sequence);
}

}  // namespace nimbara::history
