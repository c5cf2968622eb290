// The Lua tables that stand for table fields during one handler, and their savepoints.
#pragma once

#include <vector>

#include "core/ids.h"
#include "protocol/content.pb.h"
#include "script/sandbox/sandbox.h"

namespace nimbara::script {

// Shallow copies of tables. They are restored in place, so a script's references stay valid.
class TableSnapshots {
 public:
  TableSnapshots(lua_State* state, RunTable storage) : state_(state), storage_(storage) {}

  [[nodiscard]] lua_Integer get_size() const { return size_; }
  // Copies the table at the top of the stack and the writable tables in it, and pops it.
  void append_reachable(int depth = 0);
  // Restores the tables that were appended after get_size had returned `offset`.
  void restore_tables(lua_Integer offset);
  void truncate_to(lua_Integer size) { size_ = size; }

 private:
  lua_State* state_;
  RunTable storage_;  // A sequence: each table, then its keys and values, then nil.
  lua_Integer size_ = 0;
};

class BoundTables {
 public:
  using FieldKey = std::pair<ObjectId, const proto::FieldDefinition*>;
  struct Binding {
    FieldKey key;
    int reference = 0;
    std::string saved_value;  // Serialized; as the transaction has it.
    ScriptPosition position;  // The position of the field's latest read.
  };
  struct Savepoint {
    std::vector<Binding> bindings;
    lua_Integer snapshot_offset = 0;
    std::size_t first_read_count = 0;
    lua_Integer first_read_offset = 0;
    std::size_t assignment_count = 0;
  };

  explicit BoundTables(lua_State* state) : state_(state) {}

  [[nodiscard]] std::vector<Binding>& get_bindings() { return bindings_; }
  [[nodiscard]] Binding* find_binding(const FieldKey& key);
  void push_table(const Binding& binding);
  // Binds the table at the top of the stack, a copy of `value`, to a field without a binding.
  void bind_first_read(const FieldKey& key, proto::Value value);
  // The field has just saved the Lua value at the absolute `index` as `value`. Ends the binding of
  // any other table, which would overwrite that.
  void record_assignment(const FieldKey& key, int index, const proto::Value& value);

  // Requires that the valid tables have just been saved. Savepoints nest, and each must be
  // released.
  [[nodiscard]] Savepoint create_savepoint();
  void roll_back(const Savepoint& savepoint);
  void release_savepoint(const Savepoint& savepoint);

 private:
  struct FirstRead {
    Binding binding;
    std::size_t assignment_count = 0;  // The size of assigned_keys_ after the field's assignment.
  };

  [[nodiscard]] Binding make_binding(const FieldKey& key, proto::Value value);

  lua_State* state_;
  std::vector<Binding> bindings_;
  int savepoint_count_ = 0;
  TableSnapshots snapshots_{state_, RunTable::savepoint_snapshots};
  // Both within savepoints. A table stays bound unless a rollback undoes the assignment that it
  // read.
  std::vector<FieldKey> assigned_keys_;
  std::vector<FirstRead> first_reads_;
  TableSnapshots first_read_snapshots_{state_, RunTable::first_read_snapshots};
};

}  // namespace nimbara::script
