// A hash of everything that the API has returned to one run of a handler. Scripts are
// deterministic, so two runs with equal digests are in the same state.
#pragma once

#include <cstdint>
#include <string_view>

#include "core/geometry.h"
#include "game/transaction/transaction.h"
#include "script/sandbox/sandbox.h"

namespace nimbara::script {

class ReadDigest {
 public:
  explicit ReadDigest(const game::Transaction& transaction) : transaction_(transaction) {}

  void add_number(std::uint64_t number);
  void add_bytes(std::string_view bytes);
  void add_pose(const Pose& pose);
  // Adds only the type of a table. The ids that the transaction has assigned all count as equal,
  // because they differ between runs and reveal nothing.
  void add_lua_value(lua_State* state, int index);
  // Does nothing unless the value at `index` is a table.
  void add_lua_elements(lua_State* state, int index);

  [[nodiscard]] std::uint64_t get_value() const { return value_; }

 private:
  void add_id(std::uint64_t number);

  const game::Transaction& transaction_;
  std::size_t value_ = 0;
};

}  // namespace nimbara::script
