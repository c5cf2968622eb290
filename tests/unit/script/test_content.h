// A small world's types and zones, for the tests of scripts.
#pragma once

#include "protocol/content.pb.h"
#include "tests/unit/game/action_builders.h"

namespace nimbara::script {

template <typename Message>
[[nodiscard]] Message parse_text(const std::string& text) {
  Message message;
  NIMBARA_CHECK(google::protobuf::TextFormat::ParseFromString(text, &message), "'{}' is not a {}",
                text, message.GetTypeName());
  return message;
}

// The zone "plaza" spans x from 490 to 520 m, and y from 0 to 200 m.
[[nodiscard]] inline proto::Content make_content(const std::string& source) {
  auto content = parse_text<proto::Content>(R"(
    types { name: "character" kind: KIND_PLAYER_CHARACTER version: 1
            fields { name: "count" type: TYPE_INTEGER }
            fields { name: "job" type: TYPE_TEXT visibility: VISIBILITY_PUBLIC
                     default_value { text: "none" } }
            fields { name: "partner" type: TYPE_OBJECT visibility: VISIBILITY_CONTROLLER }
            fields { name: "history" type: TYPE_TABLE } }
    types { name: "bank" kind: KIND_ACCOUNT version: 1 fields { name: "count" type: TYPE_INTEGER } }
    types { name: "sign" kind: KIND_PROP version: 1
            fields { name: "text" type: TYPE_TEXT visibility: VISIBILITY_PUBLIC }
            fields { name: "count" type: TYPE_INTEGER } }
    types { name: "water" kind: KIND_ITEM version: 1 max_stack_size: 10
            fields { name: "notes" type: TYPE_TABLE } }
    instances { id: 7 name: "cellar" })");
  proto::Zone& zone = *content.add_zones();
  zone.set_name("plaza");
  *zone.mutable_area() = to_proto(Rectangle{to_quanta(490), 0, to_quanta(520), to_quanta(200)});
  proto::Script& script = *content.add_scripts();
  script.set_name("scripts/main.lua");
  script.set_source(source);
  return content;
}

// `arguments` is a Value in Protobuf text format.
[[nodiscard]] inline proto::Action make_script_action(const std::string& name, ObjectId target = {},
                                                      const std::string& arguments = "") {
  return game::make_action(
      target, fmt::format("script {{ name: '{}' arguments {{ {} }} }}", name, arguments));
}

// Returns the detail in Protobuf text format.
[[nodiscard]] inline std::string format_detail(const proto::ActionResult& result) {
  proto::Value value;
  value.ParseFromString(result.detail());
  return value.ShortDebugString();
}

}  // namespace nimbara::script
