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
  // Returns whether `object` had a filtered state that is no longer valid.
  bool update_object(const Object& object);
  void remove_object(const Object& object) { filtered_states_.erase(object.id); }
  // Returns the serialized PublicState that clients may receive.
  [[nodiscard]] const std::string& get_public_state(const Object& object) const;

 private:
  game::Content content_;
  HashMap<ObjectId, std::string> filtered_states_;
};

}  // namespace nimbara::gateway
