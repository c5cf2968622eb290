// Creates the rows of an import in a running city.
#pragma once

#include "operations/import/import_plan.h"

namespace nimbara::data_import {

struct ImportOptions {
  bool is_dry_run = false;
  bool extends_accounts = false;  // See plan_import.
  // Gets the name of a phase, its finished rows, and all of its rows.
  std::function<void(std::string_view, std::size_t, std::size_t)> handle_progress;
  std::uint64_t import_id = 0;  // It differs from those of concurrent imports.
};

struct ImportTotals {
  std::size_t skipped_row_count = 0;  // Another import has created them.
  // These count the other rows:
  std::size_t character_count = 0;
  std::size_t other_root_count = 0;
  std::size_t stack_count = 0;
  __int128_t balance = 0;
};

// Returns "characters: 1; other objects: 2; item stacks: 3; cash: 4".
[[nodiscard]] std::string format_totals(const ImportTotals& totals);

[[nodiscard]] proto::WorldDefinition fetch_definition(const RequestSender& send_request);
// `set` was read under `definition`. It is safe to repeat the call after any exception. It throws
// InvalidImport only if it has created nothing.
ImportTotals import_rows(const RowSet& set, const proto::WorldDefinition& definition,
                         const ImportOptions& options, const RequestSender& send_request);

}  // namespace nimbara::data_import
