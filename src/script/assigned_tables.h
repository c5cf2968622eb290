// The Lua tables that were empty when one handler assigned them to a field. The field has a copy,
// so what the handler then inserts must be saved separately.
#pragma once

#include <vector>

#include "script/bound_tables.h"

namespace nimbara::script {

// It tracks a table only while one assignment is its only relation to any field. A script that
// reuses a table relies on the copy.
class AssignedTables {
 public:
  struct Assignment {
    BoundTables::FieldKey key;
    int reference = LUA_NOREF;  // Of a tracked table.
    std::string saved_value;    // Serialized; what the table has last given the field.
    int rollback_count = 0;
  };

  explicit AssignedTables(lua_State* state) : state_(state) {}

  // The field has just saved the Lua value at the absolute `index` as `value`.
  void record_assignment(const BoundTables::FieldKey& key, int index, const proto::Value& value);
  void record_save(Assignment assignment, const proto::Value& value);
  // Prevents the tracking of the table at the absolute `index`, and of the tables in it. It has
  // just been converted from or to a Value, so its size and depth are limited.
  void exclude_reachable(int index);

  [[nodiscard]] std::size_t get_size() const { return assignments_.size(); }
  // Undoes the assignments after get_size had returned `size`.
  void roll_back(std::size_t size);
  void clear_assignments() { assignments_.clear(); }
  [[nodiscard]] bool has_rollback_since(const Assignment& assignment) const {
    return assignment.rollback_count != rollback_count_;
  }

  // Returns the last assignment to each field of the selected objects, if its table was empty.
  [[nodiscard]] std::vector<Assignment> collect_assignments(
      const std::function<bool(ObjectId)>& is_selected) const;
  // Pushes nothing, and returns false, if the table is no longer tracked.
  [[nodiscard]] bool push_table(const Assignment& assignment);

 private:
  void set_tracked(int index, bool is_tracked);
  // Returns no value for a table that has had no relation to a field.
  [[nodiscard]] std::optional<bool> find_tracked(int index);

  lua_State* state_;
  std::vector<Assignment> assignments_;  // Oldest first, from the first one of a tracked table.
  int rollback_count_ = 0;
};

}  // namespace nimbara::script
