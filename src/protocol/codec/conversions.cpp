#include "protocol/codec/conversions.h"

namespace nimbara {

Vector3 from_proto(const proto::Vector3& vector) { return {vector.x(), vector.y(), vector.z()}; }

Pose from_proto(const proto::Pose& pose) {
  return {InstanceId{pose.instance()}, from_proto(pose.position()), from_proto(pose.velocity()),
          static_cast<std::uint16_t>(pose.heading())};
}

Rectangle from_proto(const proto::Rectangle& rectangle) {
  return {rectangle.min_x(), rectangle.min_y(), rectangle.max_x(), rectangle.max_y()};
}

proto::Vector3 to_proto(Vector3 vector) {
  proto::Vector3 message;
  message.set_x(vector.x);
  message.set_y(vector.y);
  message.set_z(vector.z);
  return message;
}

proto::Pose to_proto(const Pose& pose) {
  proto::Pose message;
  message.set_instance(to_number(pose.instance));
  *message.mutable_position() = to_proto(pose.position);
  if (pose.velocity != Vector3{}) *message.mutable_velocity() = to_proto(pose.velocity);
  message.set_heading(pose.heading);
  return message;
}

proto::Rectangle to_proto(const Rectangle& rectangle) {
  proto::Rectangle message;
  message.set_min_x(rectangle.min_x);
  message.set_min_y(rectangle.min_y);
  message.set_max_x(rectangle.max_x);
  message.set_max_y(rectangle.max_y);
  return message;
}

}  // namespace nimbara
