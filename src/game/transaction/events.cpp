#include "game/transaction/events.h"

namespace nimbara::game {

proto::Value make_text_value(const std::string& text) {
  proto::Value value;
  value.set_text(text);
  return value;
}

proto::Value make_boolean_value(bool boolean) {
  proto::Value value;
  value.set_boolean(boolean);
  return value;
}

proto::Value make_integer_value(std::int64_t integer) {
  proto::Value value;
  value.set_integer(integer);
  return value;
}

proto::Value make_object_value(ObjectId id) {
  proto::Value value;
  value.set_object(to_number(id));
  return value;
}

proto::Value make_table_value(std::initializer_list<std::pair<const char*, proto::Value>> fields) {
  proto::Value table;
  for (const auto& [field_name, value] : fields) {
    proto::Field& field = *table.mutable_table()->add_fields();
    field.set_name(field_name);
    *field.mutable_value() = value;
  }
  return table;
}

proto::Value make_position_value(const Pose& pose) {
  const auto make_length_value = [](std::int32_t quanta) {
    proto::Value value;
    value.set_number(to_meters(quanta));
    return value;
  };
  return make_table_value({{"instance", make_integer_value(to_number(pose.instance))},
                           {"x", make_length_value(pose.position.x)},
                           {"y", make_length_value(pose.position.y)},
                           {"z", make_length_value(pose.position.z)}});
}

proto::Event make_event(const char* name,
                        std::initializer_list<std::pair<const char*, proto::Value>> fields) {
  proto::Event event;
  event.set_name(name);
  event.set_payload(make_table_value(fields).SerializeAsString());
  return event;
}

}  // namespace nimbara::game
