#include "protocol/codec/feed_slices.h"

#include <utility>

#include "core/prefetch.h"
#include "protocol/codec/change_columns.h"

namespace nimbara {
namespace {

constexpr std::uint64_t version_modulus = 64;

}  // namespace

void FeedSliceWriter::add_slice(const SliceList::Slice& slice) {
  if (slice.keys.empty()) return;
  const auto [version, block_number, is_continued] = slice.membership;
  if (block_number >= sent_versions_.size()) sent_versions_.resize(block_number + 1);
  const std::uint64_t sent_version = std::exchange(sent_versions_[block_number], version);
  const bool is_new = !is_continued || sent_version + (slice.has_edits() ? 1 : 0) != version;
  append_varint(block_number, bytes_);
  append_varint(version % version_modulus << 1U | (is_new ? 1U : 0U), bytes_);
  if (!is_new) return SliceBody{slice.body, slice.has_edits()}.write_body(bytes_);
  std::string body;
  KeyEdits{.entering_keys = {slice.keys.begin(), slice.keys.end()}}.write_edits(
      /*base_row_count=*/0, body);
  body += slice.get_columns();
  SliceBody{body, /*has_edits=*/true}.write_body(bytes_);
}

bool FeedSliceReader::read_update(const google::protobuf::RepeatedPtrField<std::string>& elements) {
  ++update_number_;
  slices_.clear();
  for (const std::string& element : elements) {
    for (VarintReader reader(element); reader.get_remaining_byte_count() > 0;) {
      if (!read_slice(reader)) return false;
    }
  }
  return true;
}

bool FeedSliceReader::read_slice(VarintReader& reader) {
  const auto [entry, is_new_list] = lists_.try_emplace(reader.read_varint());
  RowList& list = entry->second;
  if (is_new_list) list.index = lists_.size() - 1;
  const std::uint64_t header = reader.read_varint();
  const std::uint64_t version = header >> 1U;
  auto [bytes, has_edits] = SliceBody::read_body(reader);
  // A second edit would invalidate the rows of the first slice.
  if (reader.has_failed() || std::exchange(list.update_number, update_number_) == update_number_)
    return false;
  if ((header & 1U) != 0 || has_edits) list.revision = update_number_;
  if ((header & 1U) != 0) {
    list.rows = {};
  } else if (list.rows.empty() ||
             (list.version + (has_edits ? 1 : 0)) % version_modulus != version) {
    return false;
  }
  list.version = static_cast<std::uint8_t>(version);
  if (has_edits) {
    if (!edits_.take_edits(list.rows.size(), bytes)) return false;
    edits_.edit_rows(list.rows, [](const RowKey& key) { return FeedSlice::Row{key.id}; });
  }
  if (!bytes.empty()) prefetch_range(list.rows);
  slices_.push_back({list.rows, bytes, list.index, list.revision});
  return are_columns_well_formed(bytes, list.rows.size());
}

}  // namespace nimbara
