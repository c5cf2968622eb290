#include "game/items/stacks.h"

#include <algorithm>

#include "game/transaction/custom_fields.h"
#include "game/transaction/objects.h"
#include "protocol/codec/field_values.h"

namespace nimbara::game {
namespace {

bool have_equal_sections(const proto::ObjectData& left, const proto::ObjectData& right) {
  return left.public_state() == right.public_state() &&
         left.controller_state() == right.controller_state() &&
         left.server_state() == right.server_state();
}

// A field that an edit has changed from `integer` to `number` keeps its saved integers.
proto::ObjectData widen_integers(const proto::TypeDefinition& type, const proto::ObjectData& data) {
  const auto widen_section = [&](auto section) {
    for (proto::Field& saved : *section.mutable_fields()) {
      const proto::FieldDefinition* field = find_field(type, saved.name());
      if (field != nullptr && field->type() == proto::FieldDefinition::TYPE_NUMBER)
        std::ignore = convert_to_field_type(*field, *saved.mutable_value());
    }
    return section.SerializeAsString();
  };
  proto::ObjectData widened;
  widened.set_public_state(widen_section(get_public_state(data)));
  widened.set_controller_state(widen_section(get_controller_state(data)));
  widened.set_server_state(widen_section(get_server_state(data)));
  return widened;
}

bool have_equal_state(const Content& content, const Object& first, const Object& second) {
  const proto::ObjectData& left = *first.data;
  const proto::ObjectData& right = *second.data;
  if (left.kind() != right.kind() || left.state_version() != right.state_version()) return false;
  if (have_equal_sections(left, right)) return true;
  const proto::TypeDefinition* type = content.find_type(first);
  return type != nullptr && type->revision() > 0 && type->version() == left.state_version() &&
         type == content.find_type(second) &&
         have_equal_sections(widen_integers(*type, left), widen_integers(*type, right));
}

// Whether the item has only units, so that a merge may delete it.
bool is_fungible(const ObjectStore& store, const Object& item) {
  return item.data->quantity() > 0 && item.data->balance() == 0 &&
         item.data->unique_key().empty() && item.data->key_claims().empty() &&
         store.get_held_ids(item.id).empty();
}

void move_quantity(Transaction& transaction, const Object& source, ObjectId destination,
                   std::int64_t quantity) {
  transaction.transfer_quantity(source.id, destination, quantity);
  if (quantity == source.data->quantity()) transaction.delete_with_contents(source.id);
}

// Returns 0 if no stack of `holder` can take the units.
ObjectId find_open_stack(const Transaction& transaction, const Object& item, std::int64_t quantity,
                         ObjectId holder) {
  const ObjectStore& store = transaction.get_store();
  const std::int64_t max_size = get_max_stack_size(transaction, item);
  if (max_size == 1 || !is_fungible(store, item)) return {};
  for (const ObjectId id : store.get_held_ids(holder)) {
    const Object& stack = store.get(id);
    if (id != item.id && have_equal_state(transaction.get_content(), item, stack) &&
        is_fungible(store, stack) && stack.data->quantity() <= max_size - quantity) {
      return id;
    }
  }
  return {};
}

}  // namespace

std::int64_t get_unit_count(const Object& item) {
  return std::max<std::int64_t>(item.data->quantity(), 1);
}

std::int64_t get_max_stack_size(const Transaction& transaction, const Object& item) {
  const proto::TypeDefinition* type = transaction.get_content().find_type(item);
  return type == nullptr ? 1 : std::max<std::int64_t>(type->max_stack_size(), 1);
}

void require_units(const Transaction& transaction, ObjectId item, std::int64_t quantity,
                   ObjectId holder) {
  require(quantity > 0, proto::RESULT_MALFORMED);
  const Object* object = transaction.get_store().find(item);
  require(object != nullptr && object->holder == holder && get_unit_count(*object) >= quantity,
          proto::RESULT_ITEM_NOT_HELD);
}

void require_empty_units(const Transaction& transaction, ObjectId item, std::int64_t quantity,
                         ObjectId holder) {
  require_units(transaction, item, quantity, holder);
  const Object object = transaction.get_object(item);
  require(quantity < get_unit_count(object) ||
              (object.data->balance() == 0 && transaction.get_store().get_held_ids(item).empty()),
          proto::RESULT_WRONG_KIND);
}

proto::ServerState make_unclaimed_state(const Object& item) {
  proto::ServerState state = get_server_state(*item.data);
  state.mutable_script()->clear_definition_version();
  if (state.script().ByteSizeLong() == 0) state.clear_script();
  return state;
}

ObjectId split_stack(Transaction& transaction, ObjectId item, std::int64_t quantity,
                     ObjectId destination, bool is_sent) {
  const Object source = transaction.get_object(item);
  require(!source.is_root(), proto::RESULT_WRONG_KIND);
  require(quantity > 0 && quantity < source.data->quantity(), proto::RESULT_MALFORMED);
  proto::Object stack;
  stack.set_holder(to_number(destination));
  proto::ObjectData& data = *stack.mutable_data() = *source.data;
  data.clear_quantity();
  data.clear_balance();
  data.clear_unique_key();
  // The script state belongs to the key claims and kept calls, which stay with the source.
  if (proto::ServerState state = get_server_state(data); state.has_script()) {
    state.clear_script();
    data.set_server_state(state.SerializeAsString());
  }
  data.clear_key_claims();
  const ObjectId id = transaction.create_object(std::move(stack), is_sent);
  transaction.transfer_quantity(item, id, quantity);
  return id;
}

void merge_stacks(Transaction& transaction, ObjectId source, ObjectId destination) {
  require(source != destination, proto::RESULT_MALFORMED);
  const ObjectStore& store = transaction.get_store();
  const Object from = transaction.get_object(source);
  const Object to = transaction.get_object(destination);
  require(!from.is_root() && !to.is_root() &&
              have_equal_state(transaction.get_content(), from, to) && is_fungible(store, from) &&
              is_fungible(store, to),
          proto::RESULT_WRONG_KIND);
  const std::int64_t max_stack_size = get_max_stack_size(transaction, to);
  const std::int64_t free_count = max_stack_size - to.data->quantity();
  require_within_limit(free_count > 0, "stack {} has reached its max_stack_size of {}",
                       to_number(to.id), max_stack_size);
  move_quantity(transaction, from, destination, std::min(free_count, from.data->quantity()));
}

ObjectId transfer_units(Transaction& transaction, ObjectId item, std::int64_t quantity,
                        ObjectId source, ObjectId destination, bool is_exchange) {
  require_units(transaction, item, quantity, source);
  const Object object = transaction.get_object(item);
  if (const ObjectId stack = find_open_stack(transaction, object, quantity, destination);
      stack != ObjectId{}) {
    move_quantity(transaction, object, stack, quantity);
    return stack;
  }
  if (quantity < get_unit_count(object)) {
    return split_stack(transaction, item, quantity, destination);
  }
  transaction.move_item(item, source, destination, is_exchange);
  return item;
}

ObjectId isolate_units(Transaction& transaction, ObjectId item, std::int64_t quantity,
                       ObjectId holder) {
  require_units(transaction, item, quantity, holder);
  if (quantity == get_unit_count(transaction.get_object(item))) return item;
  return split_stack(transaction, item, quantity, holder, /*is_sent=*/true);
}

void burn_units(Transaction& transaction, ObjectId item, std::int64_t quantity, ObjectId holder) {
  require_units(transaction, item, quantity, holder);
  if (quantity == get_unit_count(transaction.get_object(item))) {
    transaction.delete_with_contents(item);
  } else {
    transaction.mint(item, 0, -quantity);
  }
}

}  // namespace nimbara::game
