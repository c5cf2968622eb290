// The public states that have a field which the latest definition does not define as public. The
// copy from a stalled feed keeps such a value after its node has removed it.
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
  // Returns whether the public state that clients may receive of an unchanged `object` is new.
  bool update_object(const Object& object);
  void remove_object(const Object& object) { filtered_data_.erase(object.id); }
  // The result has the kind, the links, and the public state that clients may receive.
  [[nodiscard]] const std::shared_ptr<const proto::ObjectData>& get_filtered_data(
      const Object& object) const;

 private:
  game::Content content_;
  HashMap<ObjectId, std::shared_ptr<const proto::ObjectData>> filtered_data_;
};

}  // namespace nimbara::gateway
