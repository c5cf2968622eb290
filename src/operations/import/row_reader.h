// Checks the rows of import files against a world's definition.
#pragma once

#include "core/containers.h"
#include "operations/import/item_rows.h"
#include "operations/import/row_source.h"
#include "script/bindings/validation.h"
#include "world/object_reader.h"

namespace nimbara::data_import {

class RowReader {
 public:
  // Without `runs_on_create`, every root is marked as one whose on_create has run.
  RowReader(const proto::WorldDefinition& definition, bool runs_on_create);

  // The extension of `name` decides the format. Calls `handle_progress` after each row.
  void read_file(const std::string& name, std::istream& stream,
                 const std::function<void()>& handle_progress = {});
  // Throws InvalidImport.
  [[nodiscard]] RowSet take_rows() &&;

 private:
  void read_row(world::Section& section);
  void read_root(world::Section& section, const proto::TypeDefinition& type);
  void read_item(world::Section& section);
  // Returns the account.
  std::string read_character(world::Section& section, proto::Object& character);
  // Returns nothing if the key is absent or has an error.
  [[nodiscard]] std::optional<Reference> read_reference(world::Section& section,
                                                        std::string_view key) const;
  [[nodiscard]] std::uint64_t read_placeholder(world::Section& section, std::string_view key);
  // Reports an id that an earlier row has.
  [[nodiscard]] Row make_row(world::Section& section, const std::string& id,
                             world::Placement placement);

  const proto::WorldDefinition& definition_;
  game::Content content_{definition_};
  world::GeometryReader geometry_{definition_, content_.get_message()};
  world::ObjectReader objects_{geometry_, std::bind_front(&RowReader::read_placeholder, this)};
  std::map<std::string, std::set<std::string>> creation_names_ =
      script::list_creation_names(content_);
  RowSet set_;
  std::deque<ItemRow> items_;
  HashMap<std::string, Origin> origins_;                   // By row key.
  HashMap<std::string, std::uint32_t> reference_indexes_;  // By row key.
  HashMap<std::string, std::size_t> held_counts_;          // The stacks of item rows, by holder.
  std::size_t object_count_ = 0;
  std::vector<world::ValidationError> errors_;
  // These describe the row that is being read.
  Origin origin_;
  std::vector<std::uint32_t> row_reference_indexes_;
};

}  // namespace nimbara::data_import
