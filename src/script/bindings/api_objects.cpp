// The functions that control a handler, and that find, create and change objects.
#include <fmt/core.h>

#include "game/actions/chat.h"
#include "game/actions/coupling.h"
#include "game/actions/health.h"
#include "game/actions/privileged_actions.h"
#include "game/actions/voice.h"
#include "game/transaction/objects.h"
#include "protocol/codec/conversions.h"
#include "protocol/codec/voice_limits.h"
#include "script/bindings/api.h"
#include "script/bindings/failures.h"

namespace nimbara::script {
namespace {

constexpr std::int64_t key_lookup_cost = 10'000;  // Each may cost a round trip.

int refuse(lua_State* state, Invocation& /*invocation*/) {
  proto::ActionResult result;
  result.set_code(proto::RESULT_REFUSED);
  result.set_detail(read_value(state, 1).SerializeAsString());
  raise_refusal(state, result);
}

int copy_table(lua_State* state) {
  luaL_checktype(state, 1, LUA_TTABLE);
  push_value(state, read_value(state, 1));
  return 1;
}

int get_object(lua_State* state, Invocation& /*invocation*/) {
  push_object(state, ObjectId{static_cast<std::uint64_t>(luaL_checkinteger(state, 1))});
  return 1;
}

int find_by_key(lua_State* state, Invocation& invocation) {
  Sandbox::get(state).consume_instructions(key_lookup_cost);
  const std::string key = read_name(state, 1);
  const std::optional<ObjectId> owner =
      invocation.get_host().request_key_owner(key, invocation.start_query(key));
  if (!owner) invocation.wait_for_rerun();
  const game::Transaction& transaction = invocation.get_transaction();
  const auto& operations = transaction.get_record().operations();
  const auto is_deletion = [&](const proto::Operation& operation) {
    return ObjectId{operation.delete_object().object()} == *owner;
  };
  const bool is_deleted =
      !transaction.get_store().contains(*owner) && std::ranges::any_of(operations, is_deletion);
  push_object(state, is_deleted ? ObjectId{} : *owner);
  return 1;
}

int claim_key(lua_State* state, Invocation& invocation) {
  const Object object = invocation.read_object(1);
  const std::string key = read_name(state, 2);
  luaL_argcheck(state, !key.starts_with("account:"), 2, "the prefix 'account:' is reserved");
  require_claim_capacity(object);
  invocation.get_transaction().begin_key_claim(object.id, key);
  const Object root = invocation.get_transaction().get_store().get_root(object);
  invocation.save_script_state(root.id, get_script_state(root));
  // An item may have another holder by the time of the outcome.
  if (!object.is_root()) invocation.save_script_state(object.id, get_script_state(object));
  return 0;
}

int create_object(lua_State* state, Invocation& invocation) {
  game::Transaction& transaction = invocation.get_transaction();
  const std::string name = read_name(state, 1);
  const int options = push_options(state, 2, {"position", "name", "fields"});
  const proto::TypeDefinition* type = transaction.get_content().find_type(name);
  const proto::Kind kind = type != nullptr ? type->kind() : parse_kind(name);
  if (kind == proto::KIND_UNKNOWN)
    raise_error(state, fmt::format("the world has no type or kind '{}'", name));
  if (kind == proto::KIND_ITEM || kind == proto::KIND_PLAYER_CHARACTER) {
    raise_error(state, "create_object makes neither characters nor items; mint_item makes items");
  }
  if (lua_isnil(state, options) == game::has_position(kind)) {
    raise_error(state, "an account or a record has no position, and every other object needs one");
  }
  proto::Action::CreateObject request;
  type != nullptr ? request.set_type_name(name) : request.set_kind(kind);
  if (game::has_position(kind))
    *request.mutable_pose() = to_proto(read_destination(state, options));
  const ObjectId id = game::create_object(transaction, Object{}, request);
  invocation.get_replay_offsets().record_placement({&id, 1});
  if (!invocation.get_handlers().find(HandlerType::create, name).empty())
    invocation.save_script_state(id, {});
  apply_object_options(state, id, options + 1);
  push_object(state, id);
  return 1;
}

int delete_object(lua_State* /*state*/, Invocation& invocation) {
  game::delete_object(invocation.get_transaction(), invocation.read_object(1));
  return 0;
}

// A rerun may have placed `root` relative to a replayed pose of `other`, which has moved on since.
void follow_movement(Invocation& invocation, const Object& root, const Object& other) {
  game::Transaction& transaction = invocation.get_transaction();
  if (!transaction.has_teleported(root.id) && !transaction.is_new_id(root.id)) return;
  const ObjectStore& store = transaction.get_store();
  ReplayOffsets& offsets = invocation.get_replay_offsets();
  const Vector3 offset = offsets.find_offset(root.id, store.collect_group(other));
  if (offset == Vector3{}) return;
  Pose destination = root.pose;
  destination.position = destination.position + offset;
  game::teleport(transaction, root, destination);
  offsets.erase_placement(store.collect_group(store.get(root.id)));
}

int couple(lua_State* /*state*/, Invocation& invocation) {
  const Object child = invocation.read_root(1);
  const Object parent = invocation.read_root(2);
  game::require(child.layers != 0 && parent.layers != 0, proto::RESULT_UNKNOWN_TARGET);
  game::require(game::get_kind(child) != proto::KIND_DOOR, proto::RESULT_WRONG_KIND);
  game::require(child.id != parent.id, proto::RESULT_MALFORMED);
  game::require(child.pose.instance == parent.pose.instance, proto::RESULT_OUT_OF_RANGE);
  follow_movement(invocation, child, parent);
  follow_movement(invocation, parent, child);
  game::Transaction& transaction = invocation.get_transaction();
  game::couple_objects(transaction, transaction.get_object(child.id),
                       transaction.get_object(parent.id));
  return 0;
}

int uncouple(lua_State* /*state*/, Invocation& invocation) {
  game::detach_object(invocation.get_transaction(), invocation.read_root(1));
  return 0;
}

ObjectId read_character(Invocation& invocation, int index) {
  const Object object = invocation.read_object(index);
  game::require(game::get_kind(object) == proto::KIND_PLAYER_CHARACTER, proto::RESULT_WRONG_KIND);
  return object.id;
}

int change_health(lua_State* state, Invocation& invocation) {
  constexpr lua_Integer max_change = std::numeric_limits<std::uint32_t>::max();
  const ObjectId character = invocation.read_object(1).id;
  const lua_Integer amount = std::clamp(luaL_checkinteger(state, 2), -max_change, max_change);
  const ObjectId cause = lua_isnoneornil(state, 3) ? ObjectId{} : read_object_id(state, 3);
  game::change_health(invocation.get_transaction(), character, amount, cause);
  return 0;
}

int set_channel_membership(lua_State* state, Invocation& invocation) {
  luaL_checktype(state, 3, LUA_TBOOLEAN);
  const ObjectId character = read_character(invocation, 1);
  game::set_channel_membership(invocation.get_transaction(), character, read_name(state, 2),
                               lua_toboolean(state, 3) != 0);
  return 0;
}

int set_voice(lua_State* state, Invocation& invocation) {
  const ObjectId character = read_character(invocation, 1);
  luaL_checktype(state, 2, LUA_TTABLE);
  const int options =
      push_options(state, 2, {"is_muted", "whisper_range", "talk_range", "shout_range"});
  if (!lua_isnil(state, options) && !lua_isboolean(state, options))
    raise_error(state, "`is_muted` must be a boolean");
  const auto read_range = [&](int index, const char* name) {
    return static_cast<std::uint32_t>(
        std::lround(read_number(state, index, name, 0, max_voice_range_mm / 1e3) * 1e3));
  };
  proto::VoiceSettings ranges;
  if (!lua_isnil(state, options + 1))
    ranges.set_whisper_range_mm(read_range(options + 1, "whisper_range"));
  if (!lua_isnil(state, options + 2))
    ranges.set_talk_range_mm(read_range(options + 2, "talk_range"));
  if (!lua_isnil(state, options + 3))
    ranges.set_shout_range_mm(read_range(options + 3, "shout_range"));
  game::change_voice_settings(invocation.get_transaction(), character,
                              [&](proto::VoiceSettings& settings) {
                                settings.MergeFrom(ranges);
                                if (!lua_isnil(state, options))
                                  settings.set_is_muted(lua_toboolean(state, options) != 0);
                              });
  return 0;
}

// Returns the status of the call of the function at index 1. A limit or a rerun passes through.
int call_first_argument(lua_State* state) {
  luaL_checkany(state, 1);
  const int status = lua_pcall(state, lua_gettop(state) - 1, LUA_MULTRET, 0);
  if (status == exception_status) Sandbox::get(state).abort(exception_message);
  const bool has_overflowed = status != LUA_OK && lua_type(state, -1) == LUA_TSTRING &&
                              get_string(state, -1).ends_with("C stack overflow");
  if (has_overflowed)
    Sandbox::get(state).abort("the calls nest too deeply; the limit is about 200 levels");
  Sandbox::get(state).consume_instructions(1);  // Passes an abort on.
  luaL_checkstack(state, LUA_MINSTACK, nullptr);
  lua_pushboolean(state, status == LUA_OK);
  lua_insert(state, 1);
  return status;
}

}  // namespace

void open_object_functions(lua_State* state) {
  const luaL_Reg functions[] = {
      {"refuse", bind<refuse>},
      {"copy_table", copy_table},
      {"get_object", bind<get_object>},
      {"find_by_key", bind<find_by_key>},
      {"claim_key", bind<claim_key>},
      {"create_object", bind<create_object>},
      {"delete_object", bind<delete_object>},
      {"couple", bind<couple>},
      {"uncouple", bind<uncouple>},
      {"change_health", bind<change_health>},
      {"set_channel_membership", bind<set_channel_membership>},
      {"set_voice", bind<set_voice>},
      {},
  };
  luaL_setfuncs(state, functions, 0);
}

int call_protected(lua_State* state) {
  Invocation* invocation = Sandbox::get(state).invocation;
  if (invocation == nullptr || invocation->is_migrating()) {
    call_first_argument(state);
    return lua_gettop(state);
  }
  return invocation->call_guarded([&] {
    invocation->attempt_call([&] { return call_first_argument(state) == LUA_OK; });
    return lua_gettop(state);
  });
}

void apply_object_options(lua_State* state, ObjectId id, int index) {
  if (!lua_isnil(state, index)) {
    push_object(state, id);
    lua_pushvalue(state, index);
    lua_setfield(state, -2, "name");
    lua_pop(state, 1);
  }
  if (lua_isnil(state, index + 1)) return;
  const proto::Value fields = read_value(state, index + 1);
  if (!lua_istable(state, index + 1) || fields.list().elements_size() > 0) {
    raise_error(state, "`fields` must be a table with string keys");
  }
  Invocation::get(state).write_fields(id, fields.table(), index + 1);
}

}  // namespace nimbara::script
