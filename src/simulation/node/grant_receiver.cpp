#include "simulation/node/grant_receiver.h"

#include <utility>

namespace nimbara::simulation {

std::vector<Object> GrantReceiver::receive_grant(const proto::Grant& grant) {
  for (const proto::Object& message : grant.objects()) objects_.push_back(from_proto(message));
  is_incomplete_ = grant.is_partial() || grant.last_root() != 0;
  if (grant.is_partial()) return {};
  if (grant.index() != position_.last_grant_index() || grant.last_root() == 0) {
    position_.clear_higher_grant_roots();
  }
  position_.set_last_grant_index(grant.index());
  position_.set_last_grant_root(grant.last_root());
  for (const Object& object : objects_) {
    if (grant.last_root() != 0 && object.grant_index == LogIndex{grant.index()} &&
        object.id > ObjectId{grant.last_root()}) {
      position_.add_higher_grant_roots(to_number(object.id));
    }
  }
  return std::exchange(objects_, {});
}

}  // namespace nimbara::simulation
