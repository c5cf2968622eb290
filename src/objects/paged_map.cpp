#include "objects/paged_map.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cstring>

#include "objects/rejection.h"

namespace nimbara {
namespace {

constexpr std::size_t max_chunk_page_count = 256;
// The slot, the page object and the allocator's headers.
constexpr std::size_t page_overhead_byte_count = 224;
// A page below this fraction of max_page_byte_count is merged into a neighbour.
constexpr std::size_t min_fill_divisor = 8;

std::array<std::uint64_t, 2> make_key_head(std::string_view key) {
  std::array<std::uint64_t, 2> head{};
  if (!key.empty()) std::memcpy(head.data(), key.data(), std::min(key.size(), sizeof head));
  for (std::uint64_t& word : head) boost::endian::big_to_native_inplace(word);
  return head;
}

// Returns the index of the last slot that starts at or before `key`, or 0 if there is none.
template <typename Slot>
std::size_t find_slot_index(const std::vector<Slot>& slots, std::string_view key) {
  const auto head = make_key_head(key);
  const auto next = std::partition_point(slots.begin() + 1, slots.end(), [&](const Slot& slot) {
    return slot.first_key.is_at_most(key, head);
  });
  return next - slots.begin() - 1;
}

}  // namespace

PagedMap::FirstKey::FirstKey(std::string key) : head(make_key_head(key)), bytes(std::move(key)) {}

bool PagedMap::FirstKey::is_at_most(std::string_view key, const KeyHead& key_head) const {
  if (head[0] != key_head[0]) return head[0] < key_head[0];
  return head[1] != key_head[1] ? head[1] < key_head[1] : bytes <= key;
}

bool PagedMap::contains(std::string_view key) const {
  if (chunks_.empty()) return false;
  const Finger& finger = search_key(key);
  const MapPage::Cursor cursor = get_page(finger.position)->seek_key(key, finger.boundary);
  return cursor.is_valid() && cursor.get_key() == key;
}

std::optional<std::string_view> PagedMap::find_value(std::string_view key) const {
  if (chunks_.empty()) return std::nullopt;
  const Finger& finger = search_key(key);
  const auto& page = get_page(finger.position);
  const MapPage::Cursor cursor = page->seek_key(key, finger.boundary);
  if (!cursor.is_valid() || cursor.get_key() != key) return std::nullopt;
  return cursor.get_value(read_values(page));
}

void PagedMap::visit_keys(std::string_view start_key, std::string_view end_key, bool is_descending,
                          const KeyVisitor& visitor) const {
  if (chunks_.empty()) return;
  Position position = locate_page(is_descending ? end_key : start_key);
  std::vector<std::string> keys;
  do {
    const MapPage& page = *get_page(position);
    MapPage::Cursor cursor = page.seek_key(start_key);
    keys.clear();
    for (; cursor.is_valid() && cursor.get_key() < end_key; cursor.advance())
      keys.push_back(cursor.get_key());
    if (is_descending) std::ranges::reverse(keys);
    const bool is_last_page =
        is_descending ? MapPage::Cursor(page).get_key() <= start_key : cursor.is_valid();
    if (!std::ranges::all_of(keys, std::cref(visitor)) || is_last_page) return;
  } while (advance_position(position, is_descending));
}

void PagedMap::visit_entries(std::string_view start_key, const EntryVisitor& visitor) const {
  if (chunks_.empty()) return;
  Position position = locate_page(start_key);
  do {
    const MapPage& page = *get_page(position);
    const std::string values = page.read_values();
    for (MapPage::Cursor cursor = page.seek_key(start_key); cursor.is_valid(); cursor.advance()) {
      if (!visitor(cursor.get_key(), cursor.get_value(values))) return;
    }
  } while (advance_position(position, /*is_descending=*/false));
}

void PagedMap::visit_pages(const std::function<void(const MapPage&)>& visitor) const {
  for (const ChunkSlot& chunk_slot : chunks_) {
    for (const PageSlot& slot : *chunk_slot.chunk) visitor(*slot.page);
  }
}

void PagedMap::put_entry(std::string_view key, std::string_view value) {
  if (chunks_.empty()) return splice_pages({}, 0, {MapPage().replace_entry({}, key, {}, value)});
  const Finger& finger = search_key(key);
  const auto& page = get_page(finger.position);
  replace_page(page->replace_entry(read_values(page), key, finger.boundary, value));
}

void PagedMap::erase_entry(std::string_view key) {
  if (chunks_.empty()) return;
  const Finger& finger = search_key(key);
  const auto& old_page = get_page(finger.position);
  MapPage page = old_page->replace_entry(read_values(old_page), key, finger.boundary, std::nullopt);
  if (page.get_entry_count() == old_page->get_entry_count()) return;
  if (page.get_uncompressed_byte_count() >= max_page_byte_count_ / min_fill_divisor)
    return replace_page(std::move(page));
  splice_pages(finger.position, 1, {});
  const std::string values = page.read_values();
  for (MapPage::Cursor cursor(page); cursor.is_valid(); cursor.advance())
    put_entry(cursor.get_key(), cursor.get_value(values));
}

void PagedMap::compress_pages() {
  for (const std::string& key : std::exchange(uncompressed_first_keys_, {})) {
    if (chunks_.empty()) return;
    const Position position = locate_page(key);
    if (!get_page(position)->needs_compression()) continue;
    std::vector<MapPage> pages;
    pages.push_back(get_page(position)->compress_page());
    splice_pages(position, 1, std::move(pages));
  }
}

void PagedMap::append_page(std::string_view bytes) {
  std::vector<MapPage> pages;
  const MapPage& page = pages.emplace_back(MapPage::decode_page(bytes));
  Position position;
  if (!chunks_.empty()) {
    position = {chunks_.size() - 1, chunks_.back().chunk->size()};
    const MapPage& last_page = *chunks_.back().chunk->back().page;
    if (last_page.seek_key(MapPage::Cursor(page).get_key()).is_valid()) {
      throw_rejection(proto::VERDICT_MALFORMED, "the page after {} entries is out of order",
                      entry_count_);
    }
  }
  splice_pages(position, 0, std::move(pages));
}

const PagedMap::Finger& PagedMap::search_key(std::string_view key) const {
  const auto is_in_finger_page = [&] {
    Position next = finger_.position;
    return !advance_position(next, /*is_descending=*/false) ||
           !(*chunks_[next.chunk_index].chunk)[next.page_index].first_key.is_at_most(
               key, make_key_head(key));
  };
  if (finger_.key.empty() || key < finger_.key || !is_in_finger_page()) {
    finger_.position = locate_page(key);
    finger_.boundary = {};
  }
  finger_.boundary = get_page(finger_.position)->find_boundary(key, finger_.key, finger_.boundary);
  finger_.key = key;
  return finger_;
}

PagedMap::Position PagedMap::locate_page(std::string_view key) const {
  const std::size_t chunk_index = find_slot_index(chunks_, key);
  return {chunk_index, find_slot_index(*chunks_[chunk_index].chunk, key)};
}

bool PagedMap::advance_position(Position& position, bool is_descending) const {
  auto& [chunk_index, page_index] = position;
  if (!is_descending) {
    if (++page_index < chunks_[chunk_index].chunk->size()) return true;
    page_index = 0;
    return ++chunk_index < chunks_.size();
  }
  if (page_index == 0) {
    if (chunk_index == 0) return false;
    page_index = chunks_[--chunk_index].chunk->size();
  }
  --page_index;
  return true;
}

std::string_view PagedMap::read_values(const std::shared_ptr<const MapPage>& page) const {
  if (const auto values = page->find_uncompressed_values()) return *values;
  if (page != cached_page_) {
    cached_values_ = page->read_values();
    cached_page_ = page;
  }
  return cached_values_;
}

void PagedMap::splice_pages(Position position, std::size_t old_page_count,
                            std::vector<MapPage> new_pages) {
  finger_.key.clear();
  Chunk slots;
  for (MapPage& page : new_pages) {
    entry_count_ += page.get_entry_count();
    byte_count_ += page.get_stored_byte_count() + page_overhead_byte_count;
    std::string first_key = MapPage::Cursor(page).get_key();
    if (page.needs_compression()) uncompressed_first_keys_.push_back(first_key);
    slots.push_back(
        {FirstKey(std::move(first_key)), std::make_shared<const MapPage>(std::move(page))});
  }
  if (chunks_.empty()) {
    chunks_.emplace_back(std::move(slots));
    return;
  }

  const auto chunk_slot = chunks_.begin() + static_cast<std::ptrdiff_t>(position.chunk_index);
  Chunk& chunk = edit_chunk(position.chunk_index);
  auto old_slot = chunk.begin() + static_cast<std::ptrdiff_t>(position.page_index);
  auto new_slot = std::make_move_iterator(slots.begin());
  for (; old_page_count > 0; --old_page_count) {
    entry_count_ -= old_slot->page->get_entry_count();
    byte_count_ -= old_slot->page->get_stored_byte_count() + page_overhead_byte_count;
    if (new_slot.base() == slots.end()) {
      old_slot = chunk.erase(old_slot);
    } else {
      *old_slot++ = *new_slot++;
    }
  }
  chunk.insert(old_slot, new_slot, std::make_move_iterator(slots.end()));

  if (chunk.empty()) {
    chunks_.erase(chunk_slot);
    return;
  }
  chunk_slot->first_key = chunk.front().first_key;
  if (chunk.size() <= max_chunk_page_count) return;
  const auto middle = chunk.begin() + max_chunk_page_count / 2;
  Chunk upper_half(std::make_move_iterator(middle), std::make_move_iterator(chunk.end()));
  chunk.erase(middle, chunk.end());
  chunk.shrink_to_fit();
  chunks_.insert(chunk_slot + 1, ChunkSlot(std::move(upper_half)));
}

PagedMap::Chunk& PagedMap::edit_chunk(std::size_t chunk_index) {
  ChunkSlot& slot = chunks_[chunk_index];
  if (slot.is_shared) slot = ChunkSlot(*slot.chunk);
  return *slot.chunk;
}

void PagedMap::replace_page(MapPage page) {
  const Position position = finger_.position;
  const bool must_split =
      page.get_uncompressed_byte_count() > max_page_byte_count_ && page.get_entry_count() > 1;
  if (!must_split && finger_.boundary.entry_offset > 0) {  // The first key is unchanged.
    PageSlot& slot = edit_chunk(position.chunk_index)[position.page_index];
    entry_count_ += page.get_entry_count() - slot.page->get_entry_count();
    byte_count_ += page.get_stored_byte_count() - slot.page->get_stored_byte_count();
    if (page.needs_compression() && !slot.page->needs_compression())
      uncompressed_first_keys_.push_back(slot.first_key.bytes);
    slot.page = std::make_shared<const MapPage>(std::move(page));
    return;
  }
  std::vector<MapPage> pages;
  if (must_split) {
    auto [first, second] = page.split_page();
    pages.push_back(std::move(first));
    page = std::move(second);
  }
  pages.push_back(std::move(page));
  splice_pages(position, 1, std::move(pages));
}

}  // namespace nimbara
