// The order in which an import creates its rows, so that no object names one that does not exist.
#pragma once

#include "operations/import/import_plan.h"

namespace nimbara::data_import {

struct OrderedRow {
  std::size_t row_index = 0;
  bool joins_previous_row =
      false;  // Both are in a cycle of references, so one record creates them.
};

// Returns the new rows of `plan`, each after those that it names. A cycle that is too large for one
// record is divided; if on_create would see that, it throws InvalidImport instead.
[[nodiscard]] std::vector<OrderedRow> order_rows(const RowSet& set, const ImportPlan& plan);

}  // namespace nimbara::data_import
