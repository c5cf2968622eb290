// Items that are rows of their own, as in the export of an SQL table.
#pragma once

#include "operations/import/row_set.h"

namespace nimbara::data_import {

struct ItemRow {
  // Its row_key is empty unless it has an id. Its outermost stacks have holder 0.
  Row row;
  Reference holder;
  std::string value_hash;
};

// Moves each item into the row of its root.
void attach_item_rows(const std::deque<ItemRow>& items, RowSet& set,
                      std::vector<world::ValidationError>& errors);

}  // namespace nimbara::data_import
