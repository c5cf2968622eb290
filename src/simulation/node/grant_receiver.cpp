#include "simulation/node/grant_receiver.h"

#include <utility>

namespace nimbara::simulation {

std::vector<Object> GrantReceiver::receive_grant(const proto::Grant& grant) {
  for (const proto::Object& message : grant.objects()) objects_.push_back(from_proto(message));
  is_incomplete_ = grant.index() == 0 || grant.last_root() != 0;
  if (grant.is_partial()) return {};
  if (grant.index() != 0) {
    last_index_ = LogIndex{grant.index()};
    last_root_ = ObjectId{grant.last_root()};
  }
  const std::pair position{last_index_,
                           last_root_ == ObjectId{} ? ObjectId{UINT64_MAX} : last_root_};
  higher_positions_.erase(higher_positions_.begin(), higher_positions_.upper_bound(position));
  for (const Object& object : objects_) {
    if (std::pair{object.grant_index, object.id} > position)
      higher_positions_.emplace(object.grant_index, object.id);
  }
  return std::exchange(objects_, {});
}

void GrantReceiver::write_position(proto::Attach& attach) const {
  attach.set_last_grant_index(to_number(last_index_));
  attach.set_last_grant_root(to_number(last_root_));
  for (const auto& [index, id] : higher_positions_) {
    attach.add_higher_grant_roots(to_number(index));
    attach.add_higher_grant_roots(to_number(id));
  }
}

}  // namespace nimbara::simulation
