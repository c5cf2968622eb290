#include "objects/object.h"

#include "protocol/codec/conversions.h"

namespace nimbara {

Object from_proto(const proto::Object& message) {
  return from_proto(message, std::make_shared<const proto::ObjectData>(message.data()));
}

Object from_proto(const proto::Object& message, std::shared_ptr<const proto::ObjectData> data) {
  return {.id = ObjectId{message.id()},
          .epoch = Epoch{message.epoch()},
          .tick = Tick{message.tick()},
          .session = SessionId{message.session()},
          .partition = PartitionId{message.partition()},
          .pose = from_proto(message.pose()),
          .has_pose = message.has_pose(),
          .layers = static_cast<std::uint8_t>(message.layers()),
          .posture = from_proto(message.posture()),
          .last_move_sequence = message.last_move_sequence(),
          .holder = ObjectId{message.holder()},
          .grant_index = LogIndex{message.grant_index()},
          .data = std::move(data),
          .motion_state = from_proto(message.motion_state())};
}

proto::Object to_proto(const Object& object) {
  proto::Object message;
  message.set_id(to_number(object.id));
  message.set_session(to_number(object.session));
  message.set_partition(to_number(object.partition));
  message.set_epoch(to_number(object.epoch));
  message.set_grant_index(to_number(object.grant_index));
  message.set_tick(to_number(object.tick));
  if (object.has_pose) *message.mutable_pose() = to_proto(object.pose);
  message.set_layers(object.layers);
  message.set_last_move_sequence(object.last_move_sequence);
  if (object.posture != Posture{}) *message.mutable_posture() = to_proto(object.posture);
  message.set_holder(to_number(object.holder));
  *message.mutable_data() = *object.data;
  if (object.motion_state != MotionState{}) {
    *message.mutable_motion_state() = to_proto(object.motion_state);
  }
  return message;
}

bool is_preferred_anchor(const Object& first, const Object& second) {
  const std::uint32_t first_rank = first.data->anchor_rank();
  const std::uint32_t second_rank = second.data->anchor_rank();
  return first_rank != second_rank ? first_rank > second_rank : first.id < second.id;
}

}  // namespace nimbara
