// Which copies of the instance templates exist. Each InstancePage is the value of a world field
// that no script or client sees, so every node has a recent copy of the table.
//
// An id only advances from `uncreated` to `existing` to `deleted`. A stale copy of the table
// therefore never shows an instance as deleted that exists.
#pragma once

#include <bitset>

#include "game/transaction/transaction.h"
#include "protocol/codec/instance_ids.h"

namespace nimbara::game {

enum class CopyState : std::uint8_t { uncreated, existing, deleted };

// Caches the pages that it has decoded, so use a new one after a change of the fields.
class InstanceTable {
 public:
  explicit InstanceTable(const WorldFieldMap& fields) : fields_(&fields) {}
  // Includes the transaction's own changes.
  explicit InstanceTable(const Transaction& transaction) : transaction_(&transaction) {}

  // Returns `uncreated` for an id that is not that of a copy.
  [[nodiscard]] CopyState get_state(InstanceId instance);
  // Returns nothing once the template has used all its ids.
  [[nodiscard]] std::optional<InstanceId> find_next_id(InstanceId instance_template);
  // Counts all creations and deletions. The copy of the table with the city's count is complete.
  [[nodiscard]] std::uint64_t count_changes();
  // Assigns the page in which `instance` has its next state. It is the result of find_next_id, or
  // an existing copy.
  void advance_state(InstanceId instance, Transaction& transaction);

 private:
  static constexpr std::uint32_t page_size = 4'096;

  struct Page {
    std::uint32_t created_count = 0;
    std::bitset<page_size> existing_offsets;
  };

  [[nodiscard]] static Page decode_page(const std::string& bytes);
  [[nodiscard]] static std::string encode_page(const Page& page);
  // Returns the index of the template's first page that is not full, or of the next template's
  // first.
  [[nodiscard]] std::uint32_t find_last_page(std::uint32_t template_id);
  [[nodiscard]] Page& load_page(std::uint32_t index);

  const WorldFieldMap* fields_ = nullptr;
  const Transaction* transaction_ = nullptr;
  std::map<std::uint32_t, Page> pages_;  // By the id of their first copy, divided by page_size.
};

}  // namespace nimbara::game
