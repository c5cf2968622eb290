#include "log/peers/message_encoding.h"

#include <array>

#include "protocol/codec/varint.h"

namespace nimbara::shard {
namespace {

enum class WireType : std::uint8_t { varint = 0, length_delimited = 2 };

// Appends a Protobuf tag and the varint that follows it.
void append_field_prefix(std::uint64_t field_number, WireType type, std::uint64_t value,
                         std::string& output) {
  std::array<char, 2 * max_varint_byte_count> buffer{};
  char* end = write_varint((field_number << 3U) | to_number(type), buffer.data());
  end = write_varint(value, end);
  output.append(buffer.data(), end);
}

void assign_vector(Vector3 vector, proto::Vector3& message) {
  message.set_x(vector.x);
  message.set_y(vector.y);
  message.set_z(vector.z);
}

void clear_controller_sections(proto::ObjectData& data) {
  data.clear_balance();
  data.clear_controller_state();
  if (!data.has_input()) return;
  const std::uint64_t login_epoch = data.input().login_epoch();
  const std::uint64_t last_action_sequence = data.input().last_action_sequence();
  data.mutable_input()->Clear();
  data.mutable_input()->set_login_epoch(login_epoch);
  data.mutable_input()->set_last_action_sequence(last_action_sequence);
}

}  // namespace

void append_bytes_field(std::uint64_t field_number, std::string_view bytes, std::string& output) {
  append_field_prefix(field_number, WireType::length_delimited, bytes.size(), output);
  output += bytes;
}

void ObjectEncoder::encode_object(const Object& object, Access access, std::string& bytes) {
  message_.set_id(to_number(object.id));
  const bool is_owner = access == Access::owner;
  message_.set_session(is_owner ? to_number(object.session) : 0);
  message_.set_partition(is_owner ? to_number(object.partition) : 0);
  message_.set_epoch(to_number(object.epoch));
  message_.set_grant_index(is_owner ? to_number(object.grant_index) : 0);
  message_.set_tick(to_number(object.tick));
  message_.set_layers(object.layers);
  message_.set_last_move_sequence(object.last_move_sequence);
  message_.set_holder(to_number(object.holder));
  if (object.has_pose) {
    proto::Pose& pose = *message_.mutable_pose();
    pose.set_instance(to_number(object.pose.instance));
    assign_vector(object.pose.position, *pose.mutable_position());
    assign_vector(object.pose.velocity, *pose.mutable_velocity());
    pose.set_heading(object.pose.heading);
  } else {
    message_.clear_pose();
  }
  if (object.posture != Posture{}) {
    *message_.mutable_posture() = to_proto(object.posture);
  } else {
    message_.clear_posture();
  }
  if (is_owner && object.motion_state != MotionState{}) {
    *message_.mutable_motion_state() = to_proto(object.motion_state);
  } else {
    message_.clear_motion_state();
  }
  proto::ObjectData& data = *message_.mutable_data();
  data = *object.data;
  if (!is_owner) {
    data.clear_server_state();
    data.clear_key_claims();
  }
  if (access < Access::controller_sections) clear_controller_sections(data);
  message_.SerializeToString(&bytes);
}

void MessageBuilder::add_bytes(int field_number, std::string_view bytes) {
  append_bytes_field(field_number, bytes, fields_);
}

void MessageBuilder::add_number(int field_number, std::uint64_t number) {
  append_field_prefix(field_number, WireType::varint, number, fields_);
}

std::string MessageBuilder::take_envelope(int envelope_field_number,
                                          const google::protobuf::MessageLite& header) {
  header.AppendToString(&fields_);
  std::string envelope;
  append_bytes_field(envelope_field_number, fields_, envelope);
  fields_.clear();
  return envelope;
}

}  // namespace nimbara::shard
