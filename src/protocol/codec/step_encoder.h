// Writes Batch.movement for the successive steps of one partition.
#pragma once

#include "core/containers.h"
#include "protocol/codec/change_columns.h"
#include "protocol/codec/slice_list.h"

namespace nimbara {

// It remembers the keys of its latest step of each type, as the log does, and finds the edits
// itself. A row that continues its slice without a change costs one comparison, and no output.
class StepEncoder {
 public:
  // `sequence` is that of the session's latest record. The step's record must follow within
  // max_step_age / 2 records.
  void start_step(proto::BatchType type, std::uint64_t sequence);
  // Adds at most one row per object, in any order. `index` is a small number that no other row of
  // the step has; an object whose index changes leaves and enters its slice. `pose` is the one
  // before the step.
  void add_row(std::uint32_t index, RowKey key, const Pose& pose) {
    const Cell cell = get_cell(pose, fine_cell_shift);
    if (index < rows_.size()) [[likely]] {
      Row& row = rows_[index];
      KeyList& list = lists_[row.list_number];
      if (row.key == key && list.cell == cell && list.type == type_) [[likely]] {
        row.state = {.step_number = step_number_};
        ++list.kept_count;
        return;
      }
    }
    enter_row(index, key, cell);
  }
  // These two follow the add_row of `index`.
  void set_steering(std::uint32_t index, Vector3 velocity_change,
                    std::optional<std::uint16_t> heading) {
    if (index >= changes_.size()) [[unlikely]]
      changes_.resize(rows_.size());
    changes_[index] = {velocity_change, heading};
    lists_[rows_[index].list_number].has_changes = true;
  }
  void set_changes(std::uint32_t index, const MovementRow& row);
  // Returns the value of Batch.movement, which must be sent unless it is empty.
  [[nodiscard]] std::string finish_step();

 private:
  using ListNumber = std::uint32_t;
  static constexpr ListNumber no_list = 0;  // Its element of lists_ is never used.
  static constexpr std::uint8_t no_type = UINT8_MAX;
  static constexpr std::uint32_t no_move = UINT32_MAX;

  struct RowState {
    std::uint16_t step_number = 0;  // The number of the latest step of its list that had the row.
    bool is_entering = false;
  };
  struct Row {
    RowKey key;
    ListNumber list_number = no_list;
    RowState state;
  };
  struct Change {
    Vector3 velocity_change;
    std::optional<std::uint16_t> heading;
    std::uint32_t move_index = no_move;  // In moves_.
  };
  struct Move {
    std::uint64_t move_sequence_increase = 0;
    std::optional<Posture> posture;
  };
  // What add_row needs of a slice.
  struct KeyList {
    Cell cell;
    std::uint32_t kept_count = 0;  // The rows of the running step that continue it.
    std::uint8_t type = no_type;
    bool has_changes = false;
  };
  struct Members {
    std::vector<std::uint32_t> indexes;  // By row, in the previous step.
    std::vector<std::uint32_t> entering_indexes;
  };
  // The steps of one type.
  struct Stream {
    std::uint64_t sequence = 0;
    std::uint16_t step_number = 0;
    std::vector<ListNumber> list_numbers;  // In the order of the slices; new ones are last.
    HashMap<Cell, ListNumber> list_numbers_by_cell;
  };

  void enter_row(std::uint32_t index, RowKey key, Cell cell);
  // Sets edits_ and the list's indexes for the running step.
  void edit_members(ListNumber number);
  // Prefetches the changes of `next_members`.
  void write_columns(const Members& members, const Members& next_members);
  // Leaves Stream::list_numbers to the caller.
  void erase_list(ListNumber number);

  std::vector<Row> rows_;        // By index.
  std::vector<Change> changes_;  // By index; blank between steps.
  std::vector<Move> moves_;
  std::vector<KeyList> lists_ = std::vector<KeyList>(1);    // By ListNumber.
  std::vector<Members> members_ = std::vector<Members>(1);  // By ListNumber.
  std::vector<ListNumber> unused_list_numbers_;
  std::array<Stream, proto::BatchType_ARRAYSIZE> streams_;
  std::uint8_t type_ = 0;  // Both of the running step.
  std::uint16_t step_number_ = 0;

  // Buffers for one slice.
  KeyEdits edits_;
  ColumnWriter columns_;
  std::string body_;
  std::vector<std::uint32_t> merged_indexes_;
};

}  // namespace nimbara
