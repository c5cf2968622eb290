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
    bool has_failed_write = false;  // A failed call has changed the table.
  };
  struct Savepoint {
    std::size_t assignment_count = 0;
    // Of each assignment's table. No value if the handler has used up its work for digests.
    std::optional<std::vector<std::size_t>> digests;
  };

  explicit AssignedTables(lua_State* state) : state_(state) {}

  // The field has just saved the Lua value at the absolute `index` as `value`.
  void record_assignment(const BoundTables::FieldKey& key, int index, const proto::Value& value);
  void record_save(Assignment assignment, const proto::Value& value);
  // Prevents the tracking of the table at the absolute `index`, and of the tables in it. It has
  // just been converted from or to a Value, so its size and depth are limited.
  void exclude_reachable(int index);

  [[nodiscard]] std::size_t get_size() const { return assignments_.size(); }
  [[nodiscard]] Savepoint create_savepoint();
  // Undoes the later assignments, but not the writes to the tables.
  void roll_back(const Savepoint& savepoint);
  void clear_assignments() { assignments_.clear(); }
  [[nodiscard]] bool may_have_failed_write(const Assignment& assignment) const {
    return assignment.has_failed_write || assignment.rollback_count != rollback_count_;
  }

  // Returns the last assignment to each field of the selected objects, if its table was empty.
  [[nodiscard]] std::vector<Assignment> collect_assignments(
      const std::function<bool(ObjectId)>& is_selected) const;
  // Pushes nothing, and returns false, if the table is no longer tracked.
  [[nodiscard]] bool push_table(const Assignment& assignment);

 private:
  // Returns false if the value at the absolute `index` is too deep, or exceeds the remaining work.
  [[nodiscard]] bool digest_value(int index, int depth, std::size_t& digest);
  void set_tracked(int index, bool is_tracked);
  // Returns no value for a table that has had no relation to a field.
  [[nodiscard]] std::optional<bool> find_tracked(int index);

  lua_State* state_;
  std::vector<Assignment> assignments_;  // Oldest first, from the first one of a tracked table.
  int rollback_count_ = 0;               // Of those without digests.
  // In values. It is separate from the handler's budget, which a digest must not exhaust.
  std::int64_t remaining_digest_work_ = 500'000;
};

}  // namespace nimbara::script
