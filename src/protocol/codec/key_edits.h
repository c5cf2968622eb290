// The objects that leave and enter a slice between two steps. Packed, they are these varints:
//
//   leave_count
//   the keys of the entering objects, as in protocol/codec/movement.h
//   the row indexes of the leaving objects, before the edit
//   the row indexes of the entering objects, after the edit; omitted if no object stays
//
// Both lists of indexes ascend, and each index is written as the number of rows that it skips.
#pragma once

#include <algorithm>

#include "protocol/codec/movement.h"

namespace nimbara {

struct KeyEdits {
  void clear_edits();
  // `base_row_count` is the slice's row count before the edit.
  void write_edits(std::size_t base_row_count, std::string& bytes) const;
  // Removes the edits from the start of `bytes`. Returns false if they are malformed, or an index
  // is out of range. It does not check the order of the resulting ids.
  [[nodiscard]] bool take_edits(std::size_t base_row_count, std::string_view& bytes);

  [[nodiscard]] std::size_t get_row_count(std::size_t base_row_count) const {
    return base_row_count - leaving_rows.size() + entering_rows.size();
  }
  // Edits an array with one element per row, and room for get_row_count. make_row(key) returns the
  // element of an entering object.
  template <typename Row, typename MakeRow>
  void edit_rows(Row* rows, std::size_t base_row_count, const MakeRow& make_row) const {
    for (std::size_t count = 1; count <= leaving_rows.size(); ++count) {
      Row* const first = rows + leaving_rows[count - 1] + 1;
      std::copy(first, rows + (count < leaving_rows.size() ? leaving_rows[count] : base_row_count),
                first - count);
    }
    Row* end = rows + get_row_count(base_row_count);
    for (std::size_t count = entering_rows.size(); count > 0; --count) {
      Row* const row = rows + entering_rows[count - 1];
      std::copy_backward(row + 1 - count, end - count, end);
      *row = make_row(entering_keys[count - 1]);
      end = row;
    }
  }
  template <typename Row, typename MakeRow>
  void edit_rows(std::vector<Row>& rows, const MakeRow& make_row) const {
    const std::size_t base_row_count = rows.size();
    const std::size_t row_count = get_row_count(base_row_count);
    // The default growth would double the memory of nearly every slice.
    if (row_count > rows.capacity()) rows.reserve(row_count + row_count / 8 + 2);
    rows.resize(std::max(base_row_count, row_count));
    edit_rows(rows.data(), base_row_count, make_row);
    rows.resize(row_count);
  }

  std::vector<std::uint32_t> leaving_rows;
  std::vector<std::uint32_t> entering_rows;
  std::vector<RowKey> entering_keys;  // Parallel to entering_rows.
};

// What the log and the feed write for a slice: a varint of byte_count << 1 | has_edits, and then
// byte_count bytes with the edits, if any, and the columns of protocol/codec/change_columns.h.
struct SliceBody {
  [[nodiscard]] static SliceBody read_body(VarintReader& reader) {
    const std::uint64_t header = reader.read_varint();
    return {reader.read_bytes(header >> 1U), (header & 1U) != 0};
  }
  void write_body(std::string& output) const {
    append_varint(bytes.size() << 1U | (has_edits ? 1U : 0U), output);
    if (!bytes.empty()) output += bytes;
  }

  std::string_view bytes;
  bool has_edits = false;
};

}  // namespace nimbara
