// The functions that create, delete and describe instances.
#include <fmt/core.h>

#include <algorithm>

#include "game/actions/instances.h"
#include "game/actions/privileged_actions.h"
#include "script/bindings/api.h"

namespace nimbara::script {
namespace {

// Covers the decoding and the encoding of the table's pages.
constexpr std::int64_t instance_change_cost = 10'000;

// Ends the handler until it has the registry, and its node has a complete InstanceTable.
ObjectId acquire_registry(lua_State* state, Invocation& invocation) {
  const std::optional<ObjectId> id = invocation.get_host().request_key_owner(
      game::instance_registry_key, invocation.start_query(game::instance_registry_key));
  if (!id) invocation.wait_for_rerun();
  if (*id == ObjectId{}) {
    raise_error(state, fmt::format("no object has the key '{}' of the instance registry",
                                   game::instance_registry_key));
  }
  const std::uint64_t change_count = game::get_instance_change_count(invocation.get_object(*id));
  if (game::InstanceTable(invocation.get_transaction()).count_changes() < change_count) {
    invocation.get_host().request_instance_changes(change_count);
    invocation.wait_for_rerun();
  }
  return *id;
}

int create_instance(lua_State* state, Invocation& invocation) {
  Sandbox::get(state).consume_instructions(instance_change_cost);
  const std::string name = read_name(state, 1);
  game::Transaction& transaction = invocation.get_transaction();
  const auto& instances = transaction.get_content().get_message().instances();
  const auto instance = std::ranges::find(instances, name, &proto::Content::Instance::name);
  if (instance == instances.end() || !instance->is_template())
    raise_error(state, fmt::format("the world has no instance '{}' with is_template", name));
  const ObjectId registry = acquire_registry(state, invocation);
  lua_pushinteger(
      state, to_number(game::create_instance(transaction, registry, InstanceId{instance->id()})));
  return 1;
}

int delete_instance(lua_State* state, Invocation& invocation) {
  Sandbox::get(state).consume_instructions(instance_change_cost);
  luaL_checkany(state, 1);
  const InstanceId instance = read_instance(state, 1);
  game::Transaction& transaction = invocation.get_transaction();
  if (find_template_of_copy(transaction.get_definition(), instance) == nullptr) {
    raise_error(state,
                fmt::format("instance {} is not a result of create_instance", to_number(instance)));
  }
  const ObjectId registry = acquire_registry(state, invocation);
  lua_pushboolean(state, game::delete_instance(transaction, registry, instance));
  return 1;
}

int has_instance(lua_State* state, Invocation& invocation) {
  luaL_checkany(state, 1);
  const InstanceId instance = read_instance(state, 1);
  await_instance(state, instance);
  lua_pushboolean(state, game::has_instance(invocation.get_transaction(), instance));
  return 1;
}

int get_instance_name(lua_State* state, Invocation& invocation) {
  luaL_checkany(state, 1);
  const game::Transaction& transaction = invocation.get_transaction();
  const InstanceId id = get_defined_instance(transaction.get_definition(), read_instance(state, 1));
  const auto& instances = transaction.get_content().get_message().instances();
  const auto instance = std::ranges::find(instances, to_number(id), &proto::Content::Instance::id);
  if (id == InstanceId{}) {
    push_string(state, "city");
  } else {
    instance == instances.end() ? lua_pushnil(state) : push_string(state, instance->name());
  }
  return 1;
}

}  // namespace

void await_instance(lua_State* state, InstanceId instance) {
  Invocation& invocation = Invocation::get(state);
  const game::Transaction& transaction = invocation.get_transaction();
  if (find_template_of_copy(transaction.get_definition(), instance) != nullptr &&
      game::InstanceTable(transaction).get_state(instance) == game::CopyState::uncreated) {
    Sandbox::get(state).consume_instructions(instance_change_cost);
    acquire_registry(state, invocation);
  }
}

void open_instance_functions(lua_State* state) {
  const luaL_Reg functions[] = {
      {"create_instance", bind<create_instance>},
      {"delete_instance", bind<delete_instance>},
      {"has_instance", bind<has_instance>},
      {"get_instance_name", bind<get_instance_name>},
      {},
  };
  luaL_setfuncs(state, functions, 0);
}

}  // namespace nimbara::script
