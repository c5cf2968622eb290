#include "gateway/view/spectator.h"

#include "protocol/game.pb.h"

namespace nimbara::gateway {

const Object& Spectator::follow_target(const Object& character) {
  if (std::exchange(source_, character.data) != character.data) {
    proto::ControllerState state;
    if (!state.ParseFromString(character.data->controller_state())) state.Clear();
    target_ = ObjectId{state.spectated()};
    topic_.replace_topics(target_ == ObjectId{} ? std::vector<Topic>{}
                                                : std::vector<Topic>{{.holder = target_}});
  }
  const Object* target = find_target();
  return target != nullptr && target->has_pose ? *target : character;
}

bool Spectator::is_awaiting_target() const {
  return target_ != ObjectId{} && find_target() == nullptr;
}

bool Spectator::is_target_offline() const {
  const Object* target = find_target();
  return target != nullptr && !target->has_pose;
}

const Object* Spectator::find_target() const {
  const Object* target = target_ == ObjectId{} ? nullptr : world_.get_store().find(target_);
  return target != nullptr && world_.has_steps(*target) ? target : nullptr;
}

}  // namespace nimbara::gateway
