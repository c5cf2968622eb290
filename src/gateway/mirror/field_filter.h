// The objects with a field in a section that the latest definition does not permit for it. The copy
// from a stalled feed keeps such a value, and so does an object whose node is down.
#pragma once

#include "core/containers.h"
#include "game/transaction/content.h"

namespace nimbara::gateway {

class FieldFilter {
 public:
  // Call update_object for every object afterwards.
  void set_definition(const proto::WorldDefinition& definition) {
    content_ = game::Content(definition);
  }
  // Returns whether the state that clients may receive of an unchanged `object` is new.
  bool update_object(const Object& object);
  // `before` is nullptr for a new object.
  void handle_upsert(const Object& object, const Object* before);
  void remove_object(const Object& object) { filtered_data_.erase(object.id); }
  // Returns the data without the fields that clients must not receive.
  [[nodiscard]] const std::shared_ptr<const proto::ObjectData>& get_filtered_data(
      const Object& object) const;

 private:
  game::Content content_;
  HashMap<ObjectId, std::shared_ptr<const proto::ObjectData>> filtered_data_;
};

}  // namespace nimbara::gateway
