#include "game/items/goods.h"

#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <numeric>

#include "game/items/stacks.h"
#include "game/transaction/objects.h"

namespace nimbara::game {
namespace {

const proto::FieldDefinition* find_public_field(const proto::TypeDefinition* type,
                                                const std::string& name) {
  const proto::FieldDefinition* field = type == nullptr ? nullptr : find_field(*type, name);
  return field != nullptr && field->visibility() == proto::FieldDefinition::VISIBILITY_PUBLIC
             ? field
             : nullptr;
}

proto::OfferedItem describe_units(const Transaction& transaction, const Object& item,
                                  std::int64_t quantity, std::size_t& remaining_byte_count) {
  proto::OfferedItem description;
  description.set_id(to_number(item.id));
  description.set_quantity(quantity);
  *description.mutable_public_state() = get_public_state(*item.data);
  // A field that is no longer public may not have left its section yet.
  remove_hidden_fields(transaction.get_content(), description);
  const std::size_t byte_count = description.ByteSizeLong();
  require(byte_count <= remaining_byte_count, proto::RESULT_LIMIT_EXCEEDED);
  remaining_byte_count -= byte_count;
  if (quantity < get_unit_count(item)) return description;

  description.set_balance(item.data->balance());
  for (const ObjectId id : transaction.get_store().get_held_ids(item.id)) {
    const Object& held = transaction.get_store().get(id);
    *description.add_contents() =
        describe_units(transaction, held, get_unit_count(held), remaining_byte_count);
  }
  return description;
}

void append_units(const ObjectStore& store, const Object& item, std::int64_t quantity,
                  std::string& bytes) {
  const bool is_whole = quantity >= get_unit_count(item);
  proto::Object units;
  units.set_id(to_number(item.id));
  units.set_holder(to_number(item.holder));
  proto::ObjectData& data = *units.mutable_data() = *item.data;
  data.set_quantity(quantity);
  if (!is_whole) {
    data.clear_balance();
    data.clear_unique_key();
    data.clear_key_claims();
  }
  // The rest of the section is the engine's bookkeeping.
  proto::ServerState server_state;
  *server_state.mutable_fields() = get_server_state(data).fields();
  data.set_server_state(server_state.SerializeAsString());
  units.AppendToString(&bytes);
  if (!is_whole) return;
  for (const ObjectId id : store.get_held_ids(item.id)) {
    append_units(store, store.get(id), get_unit_count(store.get(id)), bytes);
  }
}

// 64-bit FNV-1a. Only world files set defaults, so no player can construct a collision.
std::int64_t hash_default_value(const proto::Value& value) {
  std::uint64_t hash = 0xcbf29ce484222325;
  for (const char byte : value.SerializeAsString()) {
    hash = (hash ^ static_cast<unsigned char>(byte)) * 0x100000001b3U;
  }
  return static_cast<std::int64_t>(hash);
}

}  // namespace

proto::OfferedItem describe_goods(const Transaction& transaction, Goods goods,
                                  std::size_t max_byte_count) {
  return describe_units(transaction, transaction.get_object(goods.item), goods.quantity,
                        max_byte_count);
}

bool remove_hidden_fields(const proto::TypeDefinition* type, proto::PublicState& state) {
  const auto is_hidden = [&](const proto::Field& field) {
    return find_public_field(type, field.name()) == nullptr;
  };
  auto& fields = *state.mutable_fields();
  const int field_count = fields.size();
  fields.erase(std::remove_if(fields.begin(), fields.end(), is_hidden), fields.end());
  return fields.size() != field_count;
}

bool remove_hidden_fields(const Content& content, proto::OfferedItem& item) {
  const proto::TypeDefinition* type = content.find_type(item.public_state().type_name());
  bool has_changed =
      item.has_public_state() && remove_hidden_fields(type, *item.mutable_public_state());
  for (proto::OfferedItem& held : *item.mutable_contents())
    has_changed = remove_hidden_fields(content, held) || has_changed;
  return has_changed;
}

std::uint64_t digest_goods(const ObjectStore& store, std::span<const Goods> goods) {
  std::string bytes;
  for (const auto& [item, quantity] : goods) append_units(store, store.get(item), quantity, bytes);
  return digest_bytes(bytes);
}

std::uint64_t digest_bytes(std::string_view bytes) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> hash{};
  SHA256(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), hash.data());
  return std::accumulate(
      hash.begin(), hash.begin() + sizeof(std::uint64_t), std::uint64_t{0},
      [](std::uint64_t digest, unsigned char byte) { return digest << 8U | byte; });
}

void require_terms(const Transaction& transaction, const Object& item,
                   const proto::Action::ItemTerms& expected) {
  const proto::PublicState state = get_public_state(*item.data);
  const proto::TypeDefinition* type = transaction.get_content().find_type(item);
  const auto is_unchanged = [&](const proto::Field& field) {
    constexpr std::string_view hash_prefix = "default:";
    const bool is_hashed = field.name().starts_with(hash_prefix);
    const std::string name = field.name().substr(is_hashed ? hash_prefix.size() : 0);
    const proto::FieldDefinition* definition = find_public_field(type, name);
    const auto saved = std::ranges::find(state.fields(), name, &proto::Field::name);
    // A field that is not public has no effect, so that no client can probe its value.
    if (definition == nullptr) return true;
    const proto::Value& value =
        saved == state.fields().end() ? definition->default_value() : saved->value();
    if (!is_hashed) return value.SerializeAsString() == field.value().SerializeAsString();
    return value.SerializeAsString() == definition->default_value().SerializeAsString() &&
           hash_default_value(value) == field.value().integer();
  };
  require(state.price() == expected.price() && std::ranges::all_of(expected.fields(), is_unchanged),
          proto::RESULT_TERMS_CHANGED);
}

}  // namespace nimbara::game
