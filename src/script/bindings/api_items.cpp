// The functions that move, mint and burn money and items.
#include <fmt/core.h>

#include "game/actions/doors.h"
#include "game/actions/messages.h"
#include "game/actions/privileged_actions.h"
#include "game/items/goods.h"
#include "game/items/stacks.h"
#include "game/transaction/objects.h"
#include "script/bindings/api.h"

namespace nimbara::script {
namespace {

constexpr std::int64_t held_item_cost = 10;

// Charges for a rule that looks at each item of `holder`.
void charge_for_contents(lua_State* state, const ObjectStore& store, ObjectId holder) {
  Sandbox::get(state).consume_instructions(held_item_cost * std::ssize(store.get_held_ids(holder)));
}

// An item that doesn't exist refuses like one in another holder. Stacks are compared and copied
// whole, so the item's fields must be current.
Object read_held_item(lua_State* state, Invocation& invocation, int index, ObjectId holder) {
  const Object* item = invocation.get_transaction().get_store().find(read_object_id(state, index));
  game::require(item != nullptr && item->holder == holder, proto::RESULT_ITEM_NOT_HELD);
  const ObjectId id = item->id;
  static_cast<void>(invocation.migrate_object(id));
  const ObjectStore& store = invocation.get_transaction().get_store();
  const std::string type_name = game::get_type_name(store.get(id));
  invocation.save_bound_tables([&](const Object& object) {
    return !object.is_root() && (game::get_type_name(object) == type_name ||
                                 std::ranges::count(store.collect_contents(id), object.id) > 0);
  });
  return invocation.get_object(id);
}

std::int64_t read_quantity(lua_State* state, int index, std::int64_t default_quantity) {
  const lua_Integer quantity = luaL_optinteger(state, index, default_quantity);
  game::require(quantity > 0, proto::RESULT_MALFORMED);
  return quantity;
}

int transfer_money(lua_State* state, Invocation& invocation) {
  const Object source = invocation.read_object(1);
  const std::int64_t amount = read_payment(state, 3, source);
  invocation.get_transaction().transfer_cash(source.id, invocation.read_object(2).id, amount);
  return 0;
}

int mint_money(lua_State* state, Invocation& invocation) {
  const lua_Integer amount = luaL_checkinteger(state, 2);
  game::require_valid_amount(amount);
  invocation.get_transaction().mint(invocation.read_object(1).id, amount, 0);
  return 0;
}

int burn_money(lua_State* state, Invocation& invocation) {
  const Object object = invocation.read_object(1);
  invocation.get_transaction().mint(object.id, -read_payment(state, 2, object), 0);
  return 0;
}

int transfer_item(lua_State* state, Invocation& invocation) {
  game::Transaction& transaction = invocation.get_transaction();
  const ObjectId source = invocation.read_object(2).id;
  const Object item = read_held_item(state, invocation, 1, source);
  const ObjectId destination = invocation.read_object(3).id;
  const std::int64_t quantity = read_quantity(state, 4, game::get_unit_count(item));
  game::require(source != destination, proto::RESULT_MALFORMED);
  const proto::Kind kind = game::get_kind(transaction.get_object(destination));
  game::require(game::holds_items(kind), proto::RESULT_WRONG_KIND);
  charge_for_contents(state, transaction.get_store(), destination);
  push_object(state, game::transfer_units(transaction, item.id, quantity, source, destination));
  return 1;
}

int mint_item(lua_State* state, Invocation& invocation) {
  game::Transaction& transaction = invocation.get_transaction();
  proto::Action::CreateObject request;
  request.set_type_name(read_name(state, 2));
  const proto::TypeDefinition* type = transaction.get_content().find_type(request.type_name());
  if (type == nullptr || type->kind() != proto::KIND_ITEM) {
    raise_error(state, fmt::format("the world has no item type '{}'", request.type_name()));
  }
  request.set_quantity(read_quantity(state, 3, 1));
  const int options = push_options(state, 4, {"name", "fields"});
  const ObjectId id = game::create_object(transaction, invocation.read_object(1), request);
  apply_object_options(state, id, options);
  push_object(state, id);
  return 1;
}

int burn_item(lua_State* state, Invocation& invocation) {
  const Object item = read_held_item(state, invocation, 1, invocation.read_object(2).id);
  game::burn_units(invocation.get_transaction(), item.id,
                   read_quantity(state, 3, game::get_unit_count(item)), item.holder);
  return 0;
}

int digest_item(lua_State* state, Invocation& invocation) {
  const ObjectStore& store = invocation.get_transaction().get_store();
  const Object item = read_held_item(state, invocation, 1, invocation.read_object(2).id);
  const game::Goods goods{item.id, read_quantity(state, 3, game::get_unit_count(item))};
  std::vector<ObjectId> ids = store.collect_contents(item.id);
  ids.push_back(item.id);
  for (const ObjectId id : ids) {
    Sandbox::get(state).consume_instructions(held_item_cost + store.get(id).data->ByteSizeLong());
  }
  lua_pushinteger(state, static_cast<lua_Integer>(game::digest_goods(store, {&goods, 1})));
  return 1;
}

int find_item(lua_State* state, Invocation& invocation) {
  const ObjectStore& store = invocation.get_transaction().get_store();
  const ObjectId holder = invocation.read_object(1).id;
  const std::string_view type_name = get_string(state, 2);
  charge_for_contents(state, store, holder);
  const std::span<const ObjectId> ids = store.get_held_ids(holder);
  const auto id = std::ranges::find(
      ids, type_name, [&](ObjectId held) { return game::get_type_name(store.get(held)); });
  push_object(state, id == ids.end() ? ObjectId{} : *id);
  return 1;
}

Object read_stack(lua_State* state, Invocation& invocation, int index) {
  const Object object = invocation.read_object(index);
  game::require(!object.is_root(), proto::RESULT_WRONG_KIND);
  return read_held_item(state, invocation, index, object.holder);
}

int split_stack(lua_State* state, Invocation& invocation) {
  const Object item = read_stack(state, invocation, 1);
  const std::int64_t quantity = read_quantity(state, 2, 0);
  game::require(quantity < game::get_unit_count(item), proto::RESULT_ITEM_NOT_HELD);
  push_object(state,
              game::split_stack(invocation.get_transaction(), item.id, quantity, item.holder));
  return 1;
}

int merge_stacks(lua_State* state, Invocation& invocation) {
  const ObjectId source = read_stack(state, invocation, 1).id;
  game::merge_stacks(invocation.get_transaction(), source, read_stack(state, invocation, 2).id);
  return 0;
}

int has_key(lua_State* state, Invocation& invocation) {
  const ObjectStore& store = invocation.get_transaction().get_store();
  const ObjectId holder = invocation.read_object(1).id;
  Sandbox::get(state).consume_instructions(held_item_cost *
                                           std::ssize(store.collect_contents(holder)));
  lua_pushboolean(state, game::has_key(store, holder, read_name(state, 2)));
  return 1;
}

}  // namespace

std::int64_t read_payment(lua_State* state, int index, const Object& payer) {
  const lua_Integer amount = luaL_checkinteger(state, index);
  game::require(amount >= 0, proto::RESULT_MALFORMED);
  game::require(amount <= payer.data->balance(), proto::RESULT_INSUFFICIENT_FUNDS);
  return amount;
}

void open_item_functions(lua_State* state) {
  const luaL_Reg functions[] = {
      {"transfer_money", bind<transfer_money>},
      {"mint_money", bind<mint_money>},
      {"burn_money", bind<burn_money>},
      {"transfer_item", bind<transfer_item>},
      {"mint_item", bind<mint_item>},
      {"burn_item", bind<burn_item>},
      {"digest_item", bind<digest_item>},
      {"find_item", bind<find_item>},
      {"split_stack", bind<split_stack>},
      {"merge_stacks", bind<merge_stacks>},
      {"has_key", bind<has_key>},
      {},
  };
  luaL_setfuncs(state, functions, 0);
}

}  // namespace nimbara::script
