// The Lua tables that were empty when one handler assigned them to a field. The field has a copy,
// so what the handler then inserts must be saved separately.
#pragma once

#include <optional>
#include <vector>

#include "protocol/value.pb.h"
#include "script/bound_tables.h"

namespace nimbara::script {

// It tracks a table only while one assignment is its only relation to any field. A script that
// reuses a table relies on the copy.
class AssignedTables {
 public:
  struct Assignment {
    BoundTables::FieldKey key;
    int reference = LUA_NOREF;      // Of a tracked table.
    std::string saved_value;        // Serialized; what the table has last given the field.
    bool has_failed_write = false;  // A pcall that failed may have changed the table.
  };
  // The result of serialize_table for each assignment.
  using Savepoint = std::vector<std::optional<std::string>>;

  explicit AssignedTables(lua_State* state) : state_(state) {}

  // The field has just saved the Lua value at the absolute `index` as `value`.
  void record_assignment(const BoundTables::FieldKey& key, int index, const proto::Value& value);
  void record_save(Assignment assignment, const proto::Value& value);
  // Prevents the tracking of the table at the absolute `index`, and of the tables in it. It has
  // just been converted from or to a Value, so its size and depth are limited.
  void exclude_reachable(int index);

  [[nodiscard]] std::size_t get_size() const { return assignments_.size(); }
  [[nodiscard]] Savepoint create_savepoint();
  // Undoes the assignments after `savepoint`, and sets has_failed_write of the earlier ones.
  void roll_back(const Savepoint& savepoint);
  void clear_assignments() { assignments_.clear(); }

  // Returns the last assignment to each field of the selected objects, if its table was empty.
  [[nodiscard]] std::vector<Assignment> collect_assignments(
      const std::function<bool(ObjectId)>& is_selected) const;
  // Returns no value if the table is empty, is no longer tracked, or has keys or values that no
  // field can hold.
  [[nodiscard]] std::optional<proto::Value> read_table(const Assignment& assignment);

 private:
  // Pushes nothing, and returns false, if the table is empty or no longer tracked.
  [[nodiscard]] bool push_table(const Assignment& assignment);
  // Returns "" if push_table fails, and no value for contents that no field can hold.
  [[nodiscard]] std::optional<std::string> serialize_table(const Assignment& assignment);
  void set_tracked(int index, bool is_tracked);
  // Returns no value for a table that has had no relation to a field.
  [[nodiscard]] std::optional<bool> find_tracked(int index);

  lua_State* state_;
  std::vector<Assignment> assignments_;  // Oldest first, from the first one of a tracked table.
};

}  // namespace nimbara::script
