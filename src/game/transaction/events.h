// Builds the events that the built-in rules emit.
#pragma once

#include <initializer_list>
#include <string>
#include <utility>

#include "core/geometry.h"
#include "protocol/record.pb.h"
#include "protocol/value.pb.h"

namespace nimbara::game {

[[nodiscard]] proto::Value make_text_value(const std::string& text);
[[nodiscard]] proto::Value make_boolean_value(bool boolean);
[[nodiscard]] proto::Value make_integer_value(std::int64_t integer);
[[nodiscard]] proto::Value make_object_value(ObjectId id);
// Returns a table with `instance`, and x, y and z in meters.
[[nodiscard]] proto::Value make_position_value(const Pose& pose);
// `fields` is ascending by name.
[[nodiscard]] proto::Value make_table_value(
    std::initializer_list<std::pair<const char*, proto::Value>> fields);

// Returns an event without an audience, whose payload is a table. `fields` is ascending by name.
[[nodiscard]] proto::Event make_event(
    const char* name, std::initializer_list<std::pair<const char*, proto::Value>> fields);

}  // namespace nimbara::game
