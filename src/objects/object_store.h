// A dense table of objects with their containment index, and the messages in transit to them.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "core/containers.h"
#include "objects/dormant_table.h"
#include "objects/id_index.h"
#include "objects/message_table.h"
#include "objects/motion_blocks.h"
#include "objects/object.h"

namespace nimbara {

// Pointers and references to objects are valid until the next put or pack.
//
// The log packs dormant groups. Lookups and changes by id still work for their objects, but those
// have no index, and get_elements omits them. Erasing one counts as a put.
//
// The log also keeps moving objects in motion blocks. A reference that outlives a batch then shows
// an old pose, and even const methods are not thread-safe.
class ObjectStore {
 public:
  [[nodiscard]] const Object* find(ObjectId id) const {
    const ObjectIndex index = indexes_.find(id);
    return index == absent_object_index ? dormant_.find(id) : &get_element(index);
  }
  [[nodiscard]] bool contains(ObjectId id) const {
    return indexes_.find(id) != absent_object_index || dormant_.contains(id);
  }
  // Like `contains`, it unpacks no dormant group.
  [[nodiscard]] bool has_root(ObjectId id) const {
    const ObjectIndex index = indexes_.find(id);
    return index == absent_object_index ? dormant_.has_root(id) : objects_[index].is_root();
  }
  // Change `holder` only through put, which maintains the containment index.
  [[nodiscard]] Object* find(ObjectId id) {
    const ObjectIndex index = indexes_.find(id);
    return index == absent_object_index ? dormant_.find_writable(id) : &edit_element(index);
  }
  // Like find, for an object that must exist.
  [[nodiscard]] const Object& get(ObjectId id) const;
  [[nodiscard]] Object& get(ObjectId id);
  // Unlike a change through `get`, it leaves the object in its motion block.
  void set_motion_state(ObjectId id, MotionState state);
  // For a loop over `indexes` that is at `position`: starts loading an object that it will reach.
  // Unless it is inlined early, GCC takes it for a function without effects and drops the call.
  [[gnu::always_inline]] void prefetch_ahead(std::span<const ObjectIndex> indexes,
                                             std::size_t position) const {
    if (position + prefetch_distance < indexes.size()) {
      prefetch_object(indexes[position + prefetch_distance]);
    }
  }
  // The fields from `id` to `layers` lie in two cache lines.
  [[gnu::always_inline]] void prefetch_object(ObjectIndex index) const {
    if (index == absent_object_index) return;
    __builtin_prefetch(&objects_[index].id, 1, 3);
    __builtin_prefetch(&objects_[index].layers, 1, 3);
  }
  // Starts loading all that get_element reads, so that the cache misses of up to a few thousand
  // objects overlap. It skips absent_object_index.
  void prefetch_elements(std::span<const ObjectIndex> indexes) const;
  // The same by id. Returns find_index of each.
  std::vector<ObjectIndex> prefetch_objects(std::span<const ObjectId> ids) const;
  [[nodiscard]] ObjectIndex get_index(const Object& object) const {
    return static_cast<ObjectIndex>(&object - objects_.data());
  }
  // Returns absent_object_index for a packed object too.
  [[nodiscard]] ObjectIndex find_index(ObjectId id) const { return indexes_.find(id); }
  // The dense array. An unused element has id 0. In the log, the first call after a step visits
  // every moving object, so a partial scan there uses get_element.
  [[nodiscard]] std::span<const Object> get_elements() const {
    if (has_outdated_objects_) [[unlikely]]
      write_back_blocks();
    return objects_;
  }
  [[nodiscard]] std::span<Object> get_elements() {
    changed_flags_.reset();
    if (!blocks_.is_empty()) [[unlikely]]
      release_blocks();
    return objects_;
  }
  [[nodiscard]] std::size_t get_element_count() const { return objects_.size(); }
  [[nodiscard]] const Object& get_element(ObjectIndex index) const {
    if (is_in_block(index)) blocks_.write_back(index, objects_[index]);
    return objects_[index];
  }
  // Unlike get_element, it may show an old position, velocity, heading and tick.
  [[nodiscard]] const Object& get_stale_element(ObjectIndex index) const { return objects_[index]; }
  [[nodiscard]] const MotionBlocks& get_motion_blocks() const { return blocks_; }
  // For a copy in several parts. The flags have one bit for each element that existed at the start,
  // which is set if the element may have changed since then in more than its motion block. They are
  // absent if any element may have.
  void start_change_tracking() const { changed_flags_.emplace(objects_.size()); }
  [[nodiscard]] std::optional<std::vector<bool>> take_changed_flags() const {
    return std::exchange(changed_flags_, std::nullopt);
  }
  [[nodiscard]] std::size_t get_object_count() const {
    return objects_.size() - unused_indexes_.size() + dormant_.get_object_count();
  }

  // Inserts the object, or replaces the one with its id.
  Object& put(Object object);
  // Like put. An inserted object gets `index`, if that is unused.
  void restore_object(Object object, ObjectIndex index);
  // Erases one object, if present; not its contents.
  void erase(ObjectId id);

  // Returns the directly held objects in ascending order.
  [[nodiscard]] std::span<const ObjectId> get_held_ids(ObjectId holder) const;
  // Returns all direct and indirect contents, holders first.
  [[nodiscard]] std::vector<ObjectId> collect_contents(ObjectId holder) const;
  // The next three need a store that has the object's holders and links.
  [[nodiscard]] const Object& get_root(const Object& object) const;
  // Returns the connected component of the links that contains `root`, in ascending order.
  [[nodiscard]] std::vector<ObjectId> collect_group(const Object& root) const;
  [[nodiscard]] const Object& get_anchor(const Object& root) const;

  // These three need whole groups with their contents. The first packs the dormant groups among
  // those of the candidate roots and those that may have changed since they were packed.
  void pack_dormant_groups(std::span<const ObjectId> candidate_ids);
  // For a store that was just loaded; it also shrinks the dense array.
  void pack_all_dormant_groups();
  void insert_packed_group(std::shared_ptr<const std::string> packed_group,
                           std::span<const SummaryEntry> summary) {
    dormant_.insert_group(std::move(packed_group), summary);
  }
  // For a store that is being loaded, before anything is packed. Throws Rejection.
  void append_record_page(std::string_view page) {
    dormant_.get_records().get_pages().append_page(page);
  }
  [[nodiscard]] const DormantTable& get_dormant_table() const { return dormant_; }

  [[nodiscard]] const MessageTable& get_message_table() const { return messages_; }
  [[nodiscard]] const MessageTable::MessageMap& get_messages() const {
    return messages_.get_messages();
  }
  void put_message(std::shared_ptr<const proto::Message> message) {
    messages_.put_message(std::move(message));
  }
  void erase_message(MessageId id) { messages_.erase_message(id); }

 private:
  friend class MovementApplier;

  static constexpr std::size_t prefetch_distance = 64;

  [[nodiscard]] bool is_in_block(ObjectIndex index) const {
    return blocks_.find_block(index) != MotionBlocks::no_block;
  }
  Object& edit_element(ObjectIndex index) {
    if (is_in_block(index)) blocks_.release_member(index, objects_[index]);
    return edit_stale_element(index);
  }
  // The element stays in its motion block. Every change of a single element passes through here.
  Object& edit_stale_element(ObjectIndex index) {
    if (changed_flags_ && index < changed_flags_->size()) [[unlikely]]
      (*changed_flags_)[index] = true;
    return objects_[index];
  }
  void write_back_blocks() const;
  void release_blocks();
  Object& put_dense(Object object);
  void remove_from_holder(const Object& object);
  // Does nothing unless `id` is packed.
  void unpack_group_of(ObjectId id);
  void pack_group_if_dormant(ObjectId root_id);

  mutable std::vector<Object> objects_;
  MotionBlocks blocks_;
  mutable bool has_outdated_objects_ = false;
  mutable std::optional<std::vector<bool>> changed_flags_;
  std::vector<ObjectIndex> unused_indexes_;
  IdIndex indexes_;
  HashMap<ObjectId, std::vector<ObjectId>> held_ids_;
  MessageTable messages_;
  DormantTable dormant_;
  std::vector<ObjectId> unpacked_root_ids_;  // Since the last pack.
};

}  // namespace nimbara
