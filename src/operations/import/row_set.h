// The checked rows of an import.
#pragma once

#include <array>
#include <deque>

#include "authority/state/row_table.h"
#include "protocol/record.pb.h"
#include "world/validation_error.h"

namespace nimbara::data_import {

// Returns a hash of the identity of a row; see proto::ReserveRows.
[[nodiscard]] std::string make_row_key(std::string_view type_name, std::string_view id);

struct Origin {
  std::uint32_t file_index = 0;
  std::uint32_t line = 0;
};

// An item row that has an id.
struct NamedItem {
  Origin origin;
  std::string row_key;
};

// A root with its contents.
struct Row {
  Origin origin;
  std::string row_key;
  std::vector<NamedItem> named_items;
  // These identify item rows by their values, and are empty without such rows.
  std::string unnamed_items_key;  // The item rows without an id.
  std::string all_items_key;      // Release 0.5.0 has saved only this key.
  // A serialized CreateRows.Row, which takes a fraction of the parsed size. Its objects are
  // numbered from 1, and an object field has first_placeholder plus an index of RowSet::references.
  std::string objects;
  std::size_t object_count = 0;
  std::vector<std::uint32_t> reference_indexes;
};

struct Reference {
  Origin origin;  // The origin of its first use.
  std::string row_key;
  std::string description;  // As in `character "17"`.
  bool is_character = false;
};

struct RowName {
  std::size_t row_index = 0;
  std::string name;
};

// Its encoding is as long as that of any id of the log, so a row can't outgrow its limits.
inline constexpr std::uint64_t first_placeholder = 1U << 27U;

struct RowSet {
  std::vector<std::string> file_names;
  std::deque<Row> rows;
  std::deque<Reference> references;
  std::vector<RowName> accounts;     // The accounts of the characters, in the order of the rows.
  std::vector<RowName> unique_keys;  // The keys of the other roots, and of items.
  bool runs_on_create = false;
  proto::WorldDefinition definition;  // The one that has checked the rows.

  [[nodiscard]] world::ValidationError make_error(Origin origin, std::string cause) const {
    return {file_names[origin.file_index], origin.line, std::move(cause)};
  }
};

class InvalidImport : public std::runtime_error {
 public:
  explicit InvalidImport(std::vector<world::ValidationError> errors)
      : runtime_error(world::format_errors("the import files", std::move(errors))) {}
};

}  // namespace nimbara::data_import
