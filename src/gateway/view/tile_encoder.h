// The bytes that the frames of one round share. Each range leads from a snapshot that a client has,
// its base, to the present. It is encoded when the first client needs it, so the work follows the
// viewed tiles and the distinct bases, not the clients.
#pragma once

#include <array>
#include <vector>

#include "gateway/proxy/world_proxy.h"
#include "gateway/view/frame_plan.h"
#include "gateway/view/tile_encoding.h"

namespace nimbara::gateway {

struct TileUpdate {
  SnapshotPointer target;                      // The client's next base.
  std::optional<std::uint32_t> shared_number;  // Present if other views may get the same update.
  // For TileEncoder::get_entry_samples.
  std::uint32_t first_sample = 0;
  std::uint32_t sample_count = 0;
};

struct NearRow {
  enum class Type : std::uint8_t {
    unencoded,
    unchanged,
    row,  // The bytes are an element number and a row.
    row_with_details,
    record,  // The base lacks the member, and the bytes are a record.
  };

  [[nodiscard]] ByteRange get_bytes() const { return {offset, size}; }

  std::uint64_t offset : 36 = 0;
  std::uint64_t size : 20 = 0;
  Type type : 8 = Type::unencoded;
};

class TileEncoder {
 public:
  // The near rows of one tile for one base.
  class NearRows {
   public:
    [[nodiscard]] NearRow get_row(std::uint32_t element) const {
      if (!first_row_) return encoder_->encode_near_row(*tile_, *base_, element);
      NearRow& row = encoder_->near_rows_[*first_row_ + element];
      if (row.type == NearRow::Type::unencoded) {
        row = encoder_->encode_near_row(*tile_, *base_, element);
      }
      return row;
    }

   private:
    friend class TileEncoder;
    TileEncoder* encoder_ = nullptr;
    const TileSnapshot* base_ = nullptr;
    const Tile* tile_ = nullptr;
    std::optional<std::size_t> first_row_;  // Absent if the rows are not cached.
  };

  explicit TileEncoder(WorldProxy& world) : world_(world) {}

  // Invalidates all earlier results.
  void begin_round(bool has_few_views);
  // It has the bytes of every range.
  [[nodiscard]] const ByteBuffer& get_buffer() const { return buffer_; }
  [[nodiscard]] const SnapshotPointer& get_empty_snapshot() const { return empty_snapshot_; }

  // In these, `base` is the empty snapshot or an earlier target of `tile`.
  [[nodiscard]] TileUpdate plan_update(Tile& tile, const TileSnapshot& base, RowSelection rows);
  // Appends the contents of the section from `base` to the target of `update`, if one is needed.
  void append_update(const TileKey& key, FilteredSnapshot base, const TileUpdate& update,
                     const ElementSet& distant_elements, ByteBuffer& output);
  [[nodiscard]] NearRows open_near_rows(Tile& tile, const TileSnapshot& base);
  // Appends a removal section for each member of `base` that is no longer visible.
  void append_removals(Tile& tile, FilteredSnapshot base, ByteBuffer& output);
  [[nodiscard]] NearRow encode_record(const Tile& tile, std::uint32_t element);

  // Returns one of the objects that enter the tile for each origin key among them.
  [[nodiscard]] std::span<const ObjectIndex> get_entry_samples(const TileUpdate& update) const {
    return std::span(entry_samples_).subspan(update.first_sample, update.sample_count);
  }

 private:
  struct CacheEntry {
    std::array<TileUpdate, 2> updates;  // By RowSelection.
    std::optional<std::size_t> first_near_row;
    std::optional<ByteRange> removals;
    std::optional<std::uint32_t>
        empty_base_index;  // The index of the entry that leads to this snapshot from nothing.
  };

  // Returns false if no other view can use what is encoded for `base`.
  [[nodiscard]] bool is_shared(const Tile& tile, const TileSnapshot& base) const;
  // The result is valid until the next call.
  [[nodiscard]] CacheEntry& open_entry(Tile& tile, const TileSnapshot& base);
  [[nodiscard]] TileUpdate make_update(const Tile& tile, const TileSnapshot& base,
                                       RowSelection rows);
  // Returns the tile's present snapshot, with the states of `base` for the other members.
  [[nodiscard]] static SnapshotPointer select_essential_rows(const Tile& tile,
                                                             const TileSnapshot& base);
  void encode_removals(const Tile& tile, FilteredSnapshot base, ByteBuffer& output) const;
  void sample_entries(const Tile& tile, const TileSnapshot& base, TileUpdate& update);
  [[nodiscard]] NearRow encode_near_row(const Tile& tile, const TileSnapshot& base,
                                        std::uint32_t element);

  WorldProxy& world_;
  SnapshotPointer empty_snapshot_ = make_empty_snapshot();
  std::uint64_t round_count_ = 0;
  bool has_few_views_ = false;
  ByteBuffer buffer_;
  std::vector<CacheEntry> entries_;                       // By TileSnapshot::cache_index.
  std::vector<std::optional<ByteRange>> shared_updates_;  // By TileUpdate::shared_number.
  std::vector<NearRow> near_rows_;
  std::vector<ObjectIndex> entry_samples_;
};

}  // namespace nimbara::gateway
