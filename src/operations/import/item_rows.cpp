#include "operations/import/item_rows.h"

#include <fmt/format.h>

#include "core/containers.h"
#include "core/limits.h"
#include "game/transaction/objects.h"
#include "operations/import/row_source.h"

namespace nimbara::data_import {
namespace {

using ItemsByHolder = HashMap<std::string, std::vector<const ItemRow*>>;

// Collects the contents of one root.
class ContentBuilder {
 public:
  ContentBuilder(ItemsByHolder& unattached_items, RowSet& set, std::size_t row_index,
                 std::vector<world::ValidationError>& errors)
      : unattached_items_(unattached_items), set_(set), row_index_(row_index), errors_(errors) {}

  void complete_row() {
    message_.ParseFromString(root_.objects);
    attach_items(root_, /*holder_number=*/1);
    root_.all_items_key = make_items_key(item_hashes_);
    root_.unnamed_items_key = make_items_key(unnamed_item_hashes_);
    root_.object_count = message_.objects_size();
    root_.objects = message_.SerializeAsString();
    if (const std::string cause = find_exceeded_limit(); !cause.empty())
      errors_.push_back(set_.make_error(root_.origin, "with the rows of its items, " + cause));
  }

 private:
  [[nodiscard]] std::string make_items_key(std::vector<std::string_view>& hashes) const {
    if (hashes.empty()) return {};
    std::ranges::sort(hashes);
    return make_row_key(root_.row_key, fmt::to_string(fmt::join(hashes, "")));
  }

  void attach_items(const Row& root, std::uint64_t holder_number) {
    for (std::vector holders{std::pair(&root, holder_number)}; !holders.empty();) {
      const auto [holder, number] = holders.back();
      holders.pop_back();
      const auto entry = unattached_items_.find(holder->row_key);
      if (entry == unattached_items_.end()) continue;
      for (const ItemRow* item : entry->second) {
        holders.emplace_back(&item->row, message_.objects_size() + 1);
        // Beyond the limit, the loop only keeps the remaining items from counting as orphans.
        if (byte_count_ <= max_row_byte_count) append_objects(*item, number);
      }
      unattached_items_.erase(entry);
    }
  }

  void append_objects(const ItemRow& item, std::uint64_t holder_number) {
    const int offset = message_.objects_size();
    message_.MergeFromString(item.row.objects);
    byte_count_ += item.row.objects.size();
    for (int index = offset; index < message_.objects_size(); ++index) {
      proto::Object& object = *message_.mutable_objects(index);
      object.set_holder(object.holder() == 0 ? holder_number : object.holder() + offset);
      const std::string& key = object.data().unique_key();
      if (!key.empty()) set_.unique_keys.push_back({row_index_, key});
    }
    item_hashes_.push_back(item.value_hash);
    if (item.row.row_key.empty()) {
      unnamed_item_hashes_.push_back(item.value_hash);
    } else {
      root_.named_items.push_back({item.row.origin, item.row.row_key});
    }
    std::ranges::copy(item.row.reference_indexes, std::back_inserter(root_.reference_indexes));
  }

  [[nodiscard]] std::string find_exceeded_limit() const {
    const proto::Kind kind = game::to_kind(message_.objects(0).data().kind());
    if (game::is_npc(kind) || kind == proto::KIND_DOOR) return "a door or an NPC would hold items";
    if (std::max(byte_count_, root_.objects.size()) > max_row_byte_count)
      return fmt::format("the object exceeds {} bytes", max_row_byte_count);
    std::vector<std::size_t> depths(message_.objects_size());
    std::vector<std::size_t> held_counts(message_.objects_size());
    for (int index = 1; index < message_.objects_size(); ++index) {
      const std::size_t holder_index = message_.objects(index).holder() - 1;
      depths[index] = depths[holder_index] + 1;
      if (depths[index] > max_holder_depth)
        return fmt::format("an item is inside more than {} holders", max_holder_depth);
      if (++held_counts[holder_index] > max_held_object_count)
        return fmt::format("an object holds more than {} stacks", max_held_object_count);
    }
    return {};
  }

  ItemsByHolder& unattached_items_;
  RowSet& set_;
  std::size_t row_index_;
  Row& root_ = set_.rows[row_index_];
  std::vector<world::ValidationError>& errors_;
  proto::CreateRows::Row message_;
  std::vector<std::string_view> item_hashes_;
  std::vector<std::string_view> unnamed_item_hashes_;
  std::size_t byte_count_ = 0;  // The size of the appended rows.
};

}  // namespace

void attach_item_rows(const std::deque<ItemRow>& items, RowSet& set,
                      std::vector<world::ValidationError>& errors) {
  ItemsByHolder unattached_items;
  for (const ItemRow& item : items) unattached_items[item.holder.row_key].push_back(&item);
  for (std::size_t index = 0; index < set.rows.size(); ++index) {
    if (unattached_items.contains(set.rows[index].row_key))
      ContentBuilder(unattached_items, set, index, errors).complete_row();
  }
  for (const auto& [holder_key, orphans] : unattached_items) {
    const Reference& holder = orphans.front()->holder;
    errors.push_back(set.make_error(
        holder.origin, fmt::format("holder: the files lack the {} or its outermost holder; import "
                                   "items in one command with their holder",
                                   holder.description)));
  }
}

}  // namespace nimbara::data_import
