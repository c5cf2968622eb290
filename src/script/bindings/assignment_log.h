// One handler's assignments to table fields. A field saves a copy, so a later write to the assigned
// table would be lost. So would a write to a bound table after its object was sent, merged or
// deleted. The log finds such a write, and the handler then fails.
#pragma once

#include <string>
#include <vector>

#include "script/bindings/bound_tables.h"

namespace nimbara::script {

class AssignmentLog {
 public:
  // One level of a table. An entry has only the address of a nested table.
  struct TableContents {
    const void* address = nullptr;
    std::string entries;                   // Encoded keys with their values.
    std::vector<std::size_t> end_offsets;  // The end of each entry.
  };
  enum class Cause : std::uint8_t { assignment, object_removal };
  struct Assignment {
    Cause cause = Cause::assignment;
    const proto::FieldDefinition* field = nullptr;
    ScriptPosition position;
    std::vector<TableContents> tables;  // The assigned table and those in it.
  };

  explicit AssignmentLog(lua_State* state) : state_(state) {}

  // The Lua value at the absolute `index` has just been converted, so its size and depth are
  // limited.
  void record_assignment(Cause cause, const proto::FieldDefinition& field, int index);
  [[nodiscard]] std::size_t get_size() const { return assignments_.size(); }
  void truncate_to(std::size_t size) { assignments_.resize(size); }

  // Returns the last assignment of a table that has changed since and is in none of `bound_tables`,
  // or nullptr. Those have just been saved.
  [[nodiscard]] const Assignment* find_unsaved_write(BoundTables& bound_tables);

 private:
  [[nodiscard]] bool has_changed(const TableContents& contents);

  lua_State* state_;
  std::vector<Assignment> assignments_;  // Oldest first.
};

}  // namespace nimbara::script
