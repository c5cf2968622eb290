// Writes the rows of the frames of one worker. The change of a block since a snapshot is encoded
// once per round, and copied for every other client that has the same snapshot.
#pragma once

#include <string>
#include <vector>

#include "gateway/view/encoding_cache.h"
#include "gateway/view/sent_states.h"

namespace nimbara::gateway {

class RowWriter {
 public:
  // Adds the changes of `elements` from `sent` to `states`. With `is_whole_block`, other
  // clients are likely to need the same elements.
  void add_rows(std::uint32_t block_number, ElementMask elements, const SentStates& sent,
                const BlockColumn<RowFields>& states, bool is_whole_block, std::string& rows);
  // Appends one group with the added rows that other clients don't share.
  void finish_frame(std::string& rows);
  void clear_shared_columns() { shared_columns_.clear_entries(); }

 private:
  // A snapshot belongs to one block. It predates the round, so no other one has had its address.
  using ColumnsKey = std::pair<const BlockColumn<RowFields>*, ElementMask>;
  struct Selector {
    std::uint32_t block_number = 0;
    ElementMask elements = 0;
  };

  EncodingCache<ColumnsKey> shared_columns_;
  std::vector<RowFields> shared_changes_;
  // Of the current frame's last group.
  std::vector<Selector> selectors_;
  std::vector<RowFields> changes_;
};

}  // namespace nimbara::gateway
