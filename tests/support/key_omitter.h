// Writes MovementSlice.changes as the nodes of rules versions 3 and 4 did.
#pragma once

#include <map>
#include <utility>

#include "protocol/codec/movement.h"
#include "protocol/record.pb.h"

namespace nimbara {

// For the steps of one partition and type, whose cells ascend.
class KeyOmitter {
 public:
  void omit_repeated_keys(proto::Batch& batch) {
    std::map<Cell, std::string> previous_keys = std::exchange(keys_, {});
    for (proto::MovementSlice& slice : *batch.mutable_slices()) {
      std::vector<MovementRow> rows;
      if (!decode_movement(slice.rows(), rows)) continue;
      for (MovementRow& row : rows) row = {row.id, row.epoch};
      const std::string uniform_rows = encode_movement(rows);
      const std::string keys = uniform_rows.substr(0, uniform_rows.size() - (rows.size() + 1) / 2);
      const Cell cell{InstanceId{slice.instance()}, slice.cell_x(), slice.cell_y()};
      keys_.emplace(cell, keys);
      if (std::exchange(previous_keys[cell], {}) != keys) continue;
      slice.set_changes(slice.rows() == uniform_rows ? "" : slice.rows().substr(keys.size()));
    }
  }

 private:
  std::map<Cell, std::string> keys_;
};

}  // namespace nimbara
