// The functions for messages, events, world fields and timers.
#include <fmt/core.h>

#include "game/transaction/world_fields.h"
#include "protocol/codec/conversions.h"
#include "script/bindings/api.h"

namespace nimbara::script {
namespace {

constexpr double default_event_radius_m = 20;
constexpr double max_event_radius_m = 1'000;

std::vector<ObjectId> read_sent_items(lua_State* state, int index, const ObjectStore& store,
                                      ObjectId sender) {
  std::vector<ObjectId> items;
  if (lua_isnil(state, index)) return items;
  if (!lua_istable(state, index)) raise_error(state, "`items` must be a list of objects");
  for (; lua_geti(state, index, std::ssize(items) + 1) != LUA_TNIL; lua_pop(state, 1)) {
    Sandbox::get(state).consume_instructions(std::ssize(items));
    const Object* item = store.find(read_object_id(state, lua_gettop(state)));
    game::require(
        item != nullptr && item->holder == sender && std::ranges::count(items, item->id) == 0,
        proto::RESULT_ITEM_NOT_HELD);
    items.push_back(item->id);
  }
  return items;
}

int send_message(lua_State* state, Invocation& invocation) {
  game::Transaction& transaction = invocation.get_transaction();
  const Object sender = invocation.read_root(1);
  const ObjectId target = read_object_id(state, 2);
  proto::MessagePayload payload;
  payload.mutable_script()->set_name(read_name(state, 3));
  payload.mutable_script()->set_definition_version(invocation.get_definition_version());
  const int contents = push_options(state, 4, {"arguments", "money", "items"});
  *payload.mutable_script()->mutable_arguments() = read_value(state, contents);
  const std::int64_t amount =
      lua_isnil(state, contents + 1) ? 0 : read_payment(state, contents + 1, sender);
  const std::vector<ObjectId> items =
      read_sent_items(state, contents + 2, transaction.get_store(), sender.id);
  invocation.save_bound_tables([&](const Object& object) {
    return !object.is_root() && std::ranges::any_of(items, [&](ObjectId item) {
      return item == object.id ||
             std::ranges::count(transaction.get_store().collect_contents(item), object.id) > 0;
    });
  });
  transaction.send_message(sender.id, target, amount, items, payload);
  return 0;
}

void read_audience(lua_State* state, int index, proto::Event& event) {
  const int character = push_options(state, index, {"character", "channel", "near", "radius"});
  const int channel = character + 1;
  const int near = character + 2;
  const int radius = character + 3;
  if (lua_isnil(state, character) + lua_isnil(state, channel) + lua_isnil(state, near) != 2) {
    raise_error(state, "an audience needs exactly one of `character`, `channel` and `near`");
  }
  if (!lua_isnil(state, character))
    return event.set_character(to_number(read_object_id(state, character)));
  if (!lua_isnil(state, channel)) return event.set_channel(read_name(state, channel));
  const Pose pose = read_pose(state, near);
  proto::Event::Area& area = *event.mutable_area();
  area.set_instance(to_number(pose.instance));
  *area.mutable_center() = to_proto(pose.position);
  area.set_radius(to_quanta(lua_isnil(state, radius)
                                ? default_event_radius_m
                                : read_number(state, radius, "radius", 0, max_event_radius_m)));
}

int emit_event(lua_State* state, Invocation& invocation) {
  if (invocation.get_transaction().get_savepoint().event_count >= max_event_count) {
    Sandbox::get(state).abort(
        fmt::format("the handler exceeds the limit of {} events", max_event_count));
  }
  proto::Event event;
  event.set_name(read_name(state, 1));
  event.set_payload(read_value(state, 2).SerializeAsString());
  if (!lua_isnoneornil(state, 3)) read_audience(state, 3, event);
  invocation.get_transaction().emit_event(std::move(event));
  return 0;
}

const proto::FieldDefinition& read_world_field_name(lua_State* state, Invocation& invocation) {
  const std::string name = read_name(state, 1);
  const auto& fields = invocation.get_transaction().get_content().get_message().world_fields();
  const auto field = std::ranges::find(fields, name, &proto::FieldDefinition::name);
  if (field == fields.end())
    raise_error(state, fmt::format("[world_fields] has no field '{}'", name));
  return *field;
}

int get_world_field(lua_State* state, Invocation& invocation) {
  const proto::FieldDefinition& field = read_world_field_name(state, invocation);
  const auto read = [&] { return game::get_world_field(invocation.get_transaction(), field); };
  // The run's own value is no input, and may have an id that only this run has assigned.
  if (game::has_assigned_world_field(invocation.get_transaction(), field.name())) {
    push_value(state, read());
    return 1;
  }
  const auto value = invocation.hold_input<proto::Value>(field.name(), read, field.name());
  invocation.get_digest().add_bytes(value.SerializeAsString());
  push_value(state, value);
  return 1;
}

int set_world_field(lua_State* state, Invocation& invocation) {
  lua_settop(state, 2);
  const proto::FieldDefinition& field = read_world_field_name(state, invocation);
  const std::optional<std::uint64_t> version = invocation.get_host().request_world_field_version();
  if (!version) invocation.wait_for_rerun();
  game::set_world_field(invocation.get_transaction(), field, read_field_value(state, field, 2),
                        *version);
  return 0;
}

int get_time(lua_State* state, Invocation& invocation) {
  const auto time =
      invocation.hold_input<WallTime>("", [&] { return invocation.get_host().get_wall_time(); });
  lua_pushnumber(state, to_seconds(time.time_since_epoch()));
  return 1;
}

// At least 1 microsecond, so that a timer that sets itself again waits for the next step.
std::int64_t read_microseconds(lua_State* state, int index, const char* name) {
  return std::max<std::int64_t>(
      1, std::llround(read_number(state, index, name, 0, max_timer_delay_s) * 1e6));
}

std::string read_timer_key(lua_State* state, int index) {
  return lua_isnoneornil(state, index) || get_string(state, index).empty()
             ? ""
             : read_name(state, index);
}

int set_timer(lua_State* state, Invocation& invocation) {
  game::Transaction& transaction = invocation.get_transaction();
  Timer timer;
  timer.set_name(read_name(state, 2));
  if (invocation.get_handlers().find(HandlerType::timer, timer.name()).empty()) {
    raise_error(state, fmt::format("no script has on_timer('{}')", timer.name()));
  }
  const std::int64_t delay_us = read_microseconds(state, 3, "delay");
  const int options = push_options(state, 4, {"key", "arguments", "interval", "clock"});
  timer.set_key(read_timer_key(state, options));
  *timer.mutable_arguments() = read_value(state, options + 1);
  if (!lua_isnil(state, options + 2))
    timer.set_interval_us(read_microseconds(state, options + 2, "interval"));
  const char* const clocks[] = {"game", "wall", nullptr};
  timer.set_is_wall_time(luaL_checkoption(state, options + 3, "game", clocks) == 1);
  timer.set_due_time_us(
      delay_us + (timer.is_wall_time()
                      ? to_microseconds(invocation.get_host().get_wall_time().time_since_epoch())
                      : transaction.get_world_time_us()));
  timer.set_max_remaining_us(delay_us);

  const Object root = invocation.read_root(1);
  proto::ScriptState script_state = get_script_state(root);
  add_timer(script_state, std::move(timer));
  invocation.save_script_state(root.id, std::move(script_state));
  return 0;
}

int cancel_timer(lua_State* state, Invocation& invocation) {
  const Object root = invocation.read_root(1);
  proto::ScriptState script_state = get_script_state(root);
  const bool is_erased = erase_timer(script_state, read_name(state, 2), read_timer_key(state, 3));
  if (is_erased) set_script_state(invocation.get_transaction(), root.id, std::move(script_state));
  lua_pushboolean(state, is_erased);
  return 1;
}

}  // namespace

void open_event_functions(lua_State* state) {
  const luaL_Reg functions[] = {
      {"send_message", bind<send_message>},
      {"emit_event", bind<emit_event>},
      {"get_time", bind<get_time>},
      {"set_timer", bind<set_timer>},
      {"cancel_timer", bind<cancel_timer>},
      {"get_world_field", bind<get_world_field>},
      {"set_world_field", bind<set_world_field>},
      {},
  };
  luaL_setfuncs(state, functions, 0);
}

}  // namespace nimbara::script
