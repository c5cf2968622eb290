// Movement for the updates of a fake feed.
#pragma once

#include "protocol/codec/change_columns.h"
#include "protocol/codec/feed_slices.h"

namespace nimbara {

// Returns an element of FeedUpdate.slices with one slice. An update may have one such element.
inline std::string encode_feed_rows(std::span<const MovementRow> rows) {
  std::vector<RowKey> keys;
  for (const MovementRow& row : rows) keys.push_back({row.id, row.epoch});
  ColumnWriter columns;
  columns.add_rows(rows);
  std::string body;
  columns.write_columns(rows.size(), body);
  FeedSliceWriter writer;
  writer.add_slice({.keys = keys, .body = body});
  return std::string(writer.get_bytes());
}

}  // namespace nimbara
