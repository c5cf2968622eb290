// An ordered map of byte strings in packed, immutable pages.
#pragma once

#include <array>
#include <functional>
#include <memory>
#include <vector>

#include "objects/map_page.h"

namespace nimbara {

// A B+ tree of two levels above its pages. A copy shares the lower level, the chunks, and each map
// clones a chunk before its first change of it. One thread at a time may use or copy a map;
// different copies need no synchronization. Keys are not empty.
//
// The pages depend only on the sequence of changes, so they are equal on every replica.
class PagedMap {
 public:
  // Both return whether the visit continues.
  using KeyVisitor = std::function<bool(const std::string& key)>;
  using EntryVisitor = std::function<bool(std::string_view key, std::string_view value)>;

  // A page splits above `max_page_byte_count` before compression.
  explicit PagedMap(std::size_t max_page_byte_count) : max_page_byte_count_(max_page_byte_count) {}

  [[nodiscard]] std::size_t get_entry_count() const { return entry_count_; }
  // Returns an estimate of its memory.
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }
  [[nodiscard]] bool contains(std::string_view key) const;
  // The result is valid until the next call of any method.
  [[nodiscard]] std::optional<std::string_view> find_value(std::string_view key) const;
  // Visits the keys from `start_key` up to, but without, `end_key`.
  void visit_keys(std::string_view start_key, std::string_view end_key, bool is_descending,
                  const KeyVisitor& visitor) const;
  void visit_entries(std::string_view start_key, const EntryVisitor& visitor) const;
  void visit_pages(const std::function<void(const MapPage&)>& visitor) const;

  // Both leave the changed pages uncompressed until compress_pages.
  void put_entry(std::string_view key, std::string_view value = {});
  void erase_entry(std::string_view key);
  void compress_pages();
  // Throws Rejection unless `bytes` encodes a page whose keys follow all present ones.
  void append_page(std::string_view bytes);

 private:
  // The first 16 bytes of a key, padded with zeros. They decide most comparisons without the cache
  // miss of a longer string.
  using KeyHead = std::array<std::uint64_t, 2>;

  struct FirstKey {
    explicit FirstKey(std::string key);
    [[nodiscard]] bool is_at_most(std::string_view key, const KeyHead& key_head) const;

    KeyHead head;
    std::string bytes;
  };

  struct PageSlot {
    FirstKey first_key;
    std::shared_ptr<const MapPage> page;
  };
  using Chunk = std::vector<PageSlot>;  // Never empty.

  struct ChunkSlot {
    explicit ChunkSlot(Chunk pages)
        : first_key(pages.front().first_key), chunk(std::make_shared<Chunk>(std::move(pages))) {}
    ChunkSlot(const ChunkSlot& other)
        : first_key(other.first_key), chunk(other.chunk), is_shared(other.is_shared = true) {}
    ChunkSlot(ChunkSlot&&) noexcept = default;
    ChunkSlot& operator=(const ChunkSlot& other) { return *this = ChunkSlot(other); }
    ChunkSlot& operator=(ChunkSlot&&) noexcept = default;
    ~ChunkSlot() = default;

    FirstKey first_key;
    std::shared_ptr<Chunk> chunk;
    mutable bool is_shared = false;  // A copy has seen `chunk`.
  };

  struct Position {
    std::size_t chunk_index = 0;
    std::size_t page_index = 0;
  };

  // The result of the latest search. New ids ascend, so the next search usually continues there.
  struct Finger {
    std::string key;  // Empty after a change that moves pages.
    Position position;
    MapPage::Boundary boundary;
  };

  // Moves the finger to `key`. The map is not empty.
  const Finger& search_key(std::string_view key) const;
  // Returns the page that has `key`, or that would get it. The map is not empty.
  [[nodiscard]] Position locate_page(std::string_view key) const;
  [[nodiscard]] const std::shared_ptr<const MapPage>& get_page(Position position) const {
    return (*chunks_[position.chunk_index].chunk)[position.page_index].page;
  }
  // Returns false if there is no further page in that direction.
  [[nodiscard]] bool advance_position(Position& position, bool is_descending) const;
  [[nodiscard]] std::string_view read_values(const std::shared_ptr<const MapPage>& page) const;
  // Replaces `old_page_count` pages at `position`, and then splits or removes their chunk.
  void splice_pages(Position position, std::size_t old_page_count, std::vector<MapPage> new_pages);
  // `page` differs from the one at the finger only in the finger's entry.
  void replace_page(MapPage page);
  [[nodiscard]] Chunk& edit_chunk(std::size_t chunk_index);

  std::size_t max_page_byte_count_;
  std::vector<ChunkSlot> chunks_;
  std::size_t entry_count_ = 0;
  std::size_t byte_count_ = 0;
  std::vector<std::string> uncompressed_first_keys_;  // It may have outdated ones too.
  mutable Finger finger_;
  mutable std::shared_ptr<const MapPage> cached_page_;
  mutable std::string cached_values_;
};

}  // namespace nimbara
