// FeedUpdate.slices. A subscriber keeps the ids of each slice that it has received, so the feed
// forwards the log's own edits and columns. Each element is a sequence of slices:
//
//   varint  Membership::block_number, which names the subscriber's list of ids
//   byte    Membership::version % 64 << 1 | is_new. With is_new, the edits start from an empty
//   list. body    see SliceBody in protocol/codec/key_edits.h
#pragma once

#include "core/containers.h"
#include "protocol/codec/slice_list.h"

namespace nimbara {

// The replica's end, for one subscriber, which must read all its output in order. A new writer may
// replace it at any time.
class FeedSliceWriter {
 public:
  // The log has applied `slice`. It gets all its keys unless the subscriber has those of its base.
  void add_slice(const SliceList::Slice& slice);
  // Starts loading what add_slice reads.
  [[gnu::always_inline]] void prefetch_slice(const SliceList::Slice& slice) const {
    __builtin_prefetch(slice.body.data());
    if (const std::size_t number = slice.membership.block_number; number < sent_versions_.size())
      __builtin_prefetch(&sent_versions_[number], 1);
  }
  [[nodiscard]] std::string_view get_bytes() const { return bytes_; }
  void clear_bytes() { bytes_.clear(); }

 private:
  std::string bytes_;
  std::vector<std::uint64_t> sent_versions_;  // By block number.
};

struct FeedSlice {
  struct Row {
    ObjectId id{};
    // For the subscriber's own use. It keeps its value until the row leaves the slice.
    std::uint32_t index_hint = UINT32_MAX;
  };

  std::span<Row> rows;
  std::string_view columns;      // Well-formed.
  std::uint32_t list_index = 0;  // Counts the reader's lists from 0.
  std::uint64_t revision = 0;    // Not 0. It changes with the ids of the list.
};

// The subscriber's end. It keeps one list for each block number that it has seen.
class FeedSliceReader {
 public:
  // Returns false if a slice is malformed or continues another version than the stored one.
  [[nodiscard]] bool read_update(const google::protobuf::RepeatedPtrField<std::string>& elements);
  // Returns those of the latest read_update, if it succeeded. They refer to its argument.
  [[nodiscard]] std::span<const FeedSlice> get_slices() const { return slices_; }

 private:
  struct RowList {
    std::vector<FeedSlice::Row> rows;
    std::uint64_t update_number = 0;  // The update of its latest slice.
    std::uint64_t revision = 0;
    std::uint32_t index = 0;
    std::uint8_t version = 0;
  };

  [[nodiscard]] bool read_slice(VarintReader& reader);

  HashMap<std::uint64_t, RowList> lists_;  // By block number.
  std::uint64_t update_number_ = 0;
  std::vector<FeedSlice> slices_;
  KeyEdits edits_;
};

}  // namespace nimbara
