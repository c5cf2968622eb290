// Derives the state in which an on_create leaves its object. The store can't tell, because the same
// record may change or delete the object afterwards.
#pragma once

#include <map>

#include "index/saved_fields.h"
#include "objects/object_store.h"
#include "protocol/index.pb.h"

namespace nimbara::shard {

class CreationReplay {
 public:
  enum class Status : std::uint8_t {
    unknown,  // It was not added, or its state can't be derived.
    pending,
    finished,
  };

  // `object` is in its present state, and has yet to run some of the handlers with `names`.
  void add_object(proto::Object object, CreationNames names);
  // `object` is initialized, and gets only the changes that the others' on_create calls make.
  void add_related_object(proto::Object object);
  void remove_object(ObjectId id);
  // Call it for each later accepted record, with the state after it.
  void apply_record(const proto::Record& record, const ObjectStore& store);

  [[nodiscard]] Status get_status(ObjectId id) const;
  // Returns no value unless the object is finished, exists, and is in the range of `query`.
  [[nodiscard]] std::optional<proto::IndexEntry> make_entry(const proto::IndexQuery& query,
                                                            ObjectId id) const;

 private:
  struct PendingObject {
    proto::Object object;
    CreationNames names;
  };

  void apply_operation(const proto::Operation& operation, bool is_creation);
  // Returns nullptr unless an operation of such a transaction applies to the object.
  [[nodiscard]] proto::Object* find_copy(std::uint64_t id, bool is_creation);

  std::map<ObjectId, PendingObject> pending_objects_;
  std::map<ObjectId, std::optional<proto::Object>> finished_objects_;  // Empty if it was deleted.
  std::map<ObjectId, bool> related_ids_;  // With whether another transaction has updated it.
};

}  // namespace nimbara::shard
