// The objects of one version of the mirror, at the indexes that they have in its ObjectStore.
#pragma once

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>
#include <span>
#include <vector>

#include "core/check.h"
#include "core/prefetch.h"
#include "gateway/mirror/world_changes.h"
#include "objects/object_store.h"

namespace nimbara::gateway {

// What the mirror has observed of one object.
struct ObjectHistory {
  // Changes with the object's data and with the objects that it holds directly.
  std::uint64_t holder_revision = 0;
  // Equal at two times only if the mirror has applied every state of the root between them.
  std::uint64_t continuity_id = 0;
  std::uint32_t loan_count = 0;  // Changes whenever the mirror sees the root being lent.
  // Increases whenever the root's position or instance changes other than by a movement row.
  std::uint32_t teleport_count = 0;
};

// An object, with all else that a frame reads of it. The versions share it until it changes.
struct ObjectRecord : Object, boost::intrusive_ref_counter<ObjectRecord> {
  ObjectRecord(const Object& object, ObjectIndex object_index)
      : Object(object), index(object_index) {}

  ObjectIndex index = 0;
  // The partition that has saved the root's latest change, or 0 if it is unknown.
  PartitionId last_partition{};
  // False for an NPC without a holder topic. Unless it is in a group or has departed, only its tile
  // has its steps.
  bool has_steps = false;
  ObjectHistory history;
  std::shared_ptr<const proto::ObjectData> client_data;  // As FieldFilter::get_filtered_data.
  std::vector<ObjectId> held_ids;
};
using RecordPointer = boost::intrusive_ptr<ObjectRecord>;

// The const methods are those of ObjectStore, and are thread-safe.
class ObjectTable {
 public:
  // The arrays are by ObjectIndex. A record has all but the object's movement since its latest
  // other change.
  struct Sources {
    std::span<const RecordPointer> records;
    std::span<const Object> objects;
    std::span<const PartitionId> last_partitions;
  };

  // Makes the table equal to `sources`, which differ from it by at most `changes`.
  void copy_changes(const Sources& sources, const WorldChanges& changes);

  [[nodiscard]] ObjectIndex find_index(ObjectId id) const { return indexes_.find(id); }
  [[nodiscard]] const Object* find(ObjectId id) const {
    const ObjectIndex index = find_index(id);
    return index == absent_object_index ? nullptr : records_[index].get();
  }
  [[nodiscard]] bool contains(ObjectId id) const { return find_index(id) != absent_object_index; }
  [[nodiscard]] const Object& get(ObjectId id) const {
    const Object* object = find(id);
    NIMBARA_CHECK(object != nullptr, "the mirror lacks object {}", to_number(id));
    return *object;
  }
  [[nodiscard]] const ObjectRecord& get_element(ObjectIndex index) const {
    return *records_[index];
  }
  [[nodiscard]] std::size_t get_element_count() const { return records_.size(); }
  // The first starts loading what the second reads, and the second loads the element.
  [[gnu::always_inline]] void prefetch_pointer(ObjectIndex index) const {
    __builtin_prefetch(&records_[index]);
  }
  [[gnu::always_inline]] void prefetch_element(ObjectIndex index) const {
    prefetch_range(std::span(records_[index].get(), 1));
  }
  // In these two, `object` is an element of a table.
  [[nodiscard]] static const ObjectRecord& get_record(const Object& object) {
    return static_cast<const ObjectRecord&>(object);
  }
  [[nodiscard]] static ObjectIndex get_index(const Object& object) {
    return get_record(object).index;
  }
  // Requires that the table has `holder`.
  [[nodiscard]] std::span<const ObjectId> get_held_ids(ObjectId holder) const {
    return get_record(get(holder)).held_ids;
  }

 private:
  std::vector<RecordPointer> records_;
  IdIndex indexes_;
};

}  // namespace nimbara::gateway
