#include "script/bindings/query_options.h"

#include <fmt/format.h>

#include <boost/algorithm/hex.hpp>

#include "game/transaction/transaction.h"
#include "index/index_key.h"
#include "protocol/codec/event_window.h"
#include "script/bindings/values.h"
#include "script/sandbox/freezing.h"

namespace nimbara::script {
namespace {

constexpr int default_query_entry_count = 20;
constexpr std::size_t max_cursor_byte_count = 2'048;

void append_queried_value(lua_State* state, int index, const proto::FieldDefinition& field,
                          std::string& key) {
  // A table can't hold nil, so false selects the objects without a value.
  const bool is_no_object = field.type() == proto::FieldDefinition::TYPE_OBJECT &&
                            lua_isboolean(state, index) && lua_toboolean(state, index) == 0;
  const proto::Value value = is_no_object ? proto::Value() : read_field_value(state, field, index);
  if (value.text().size() > max_queried_text_byte_count) {
    raise_error(state, fmt::format("the queried text of field '{}' has {} bytes; the limit is {}",
                                   field.name(), value.text().size(), max_queried_text_byte_count));
  }
  append_key_value(value, key);
}

// Appends the values of the option `equal` to `key`, and returns their number.
int append_equal_values(lua_State* state, int index, const proto::IndexSchema& schema,
                        std::string& key) {
  if (lua_isnil(state, index)) return 0;
  if (!lua_istable(state, index)) raise_error(state, "`equal` must be a table of field values");
  push_contents(state, index);
  const int table = lua_gettop(state);
  int value_count = 0;
  for (lua_pushnil(state); lua_next(state, table) != 0; lua_pop(state, 1)) ++value_count;
  int field_count = 0;
  for (const proto::FieldDefinition& field : schema.fields()) {
    push_string(state, field.name());
    if (lua_rawget(state, table) == LUA_TNIL) break;
    append_queried_value(state, lua_gettop(state), field, key);
    ++field_count;
  }
  lua_settop(state, table - 1);
  if (field_count > 0 && field_count == value_count) return field_count;
  std::vector<std::string_view> names;
  for (const proto::FieldDefinition& field : schema.fields()) names.emplace_back(field.name());
  raise_error(state,
              fmt::format("`equal` needs values for the first fields of the index, without a "
                          "gap; the index has {}",
                          fmt::join(names, ", ")));
}

// The options `min`, `max` and `prefix` start at stack index `min`. Both keys of `query` cover the
// `equal_count` first fields.
void apply_bounds(lua_State* state, int min, int equal_count, proto::IndexQuery& query) {
  const int max = min + 1;
  const int prefix = min + 2;
  if (lua_isnil(state, min) && lua_isnil(state, max) && lua_isnil(state, prefix)) return;
  if (equal_count == query.schema().fields_size())
    raise_error(state, "`min`, `max` and `prefix` need a field of the index that `equal` lacks");
  const proto::FieldDefinition& field = query.schema().fields(equal_count);
  std::string last_prefix = query.start_key();
  if (!lua_isnil(state, prefix)) {
    if (field.type() != proto::FieldDefinition::TYPE_TEXT)
      raise_error(state, fmt::format("`prefix` needs text, unlike field '{}'", field.name()));
    if (!lua_isnil(state, min) || !lua_isnil(state, max))
      raise_error(state, "`prefix` excludes `min` and `max`");
    append_text_prefix(read_text(state, prefix, max_queried_text_byte_count), last_prefix);
    query.set_start_key(last_prefix);
  }
  if (!lua_isnil(state, min)) append_queried_value(state, min, field, *query.mutable_start_key());
  if (!lua_isnil(state, max)) append_queried_value(state, max, field, last_prefix);
  query.set_end_key(make_prefix_end(last_prefix));
}

// A cursor usually comes back from a player, so a malformed one is a refusal and not an error.
std::string decode_cursor(lua_State* state, int index) {
  game::require(
      lua_type(state, index) == LUA_TSTRING && lua_rawlen(state, index) <= max_cursor_byte_count,
      proto::RESULT_MALFORMED);
  try {
    return boost::algorithm::unhex(std::string(get_string(state, index)));
  } catch (const boost::algorithm::hex_decode_error&) {
    throw game::Refusal{proto::RESULT_MALFORMED};
  }
}

// The options `limit` and `cursor` start at stack index `limit`.
void apply_paging(lua_State* state, int limit, proto::IndexQuery& query) {
  query.set_max_entry_count(
      lua_isnil(state, limit)
          ? default_query_entry_count
          : static_cast<int>(read_number(state, limit, "limit", 1, max_query_entry_count)));
  if (!lua_isnil(state, limit + 1)) query = continue_query(query, decode_cursor(state, limit + 1));
}

}  // namespace

proto::IndexQuery read_index_query(lua_State* state, int index, proto::IndexSchema schema) {
  const int options = push_options(
      state, index, {"equal", "min", "max", "prefix", "is_descending", "limit", "cursor"});
  proto::IndexQuery query;
  query.set_start_key(std::string(current_key_prefix));
  const int equal_count = append_equal_values(state, options, schema, *query.mutable_start_key());
  *query.mutable_schema() = std::move(schema);
  query.set_end_key(make_prefix_end(query.start_key()));
  apply_bounds(state, options + 1, equal_count, query);
  query.set_is_descending(lua_toboolean(state, options + 4) != 0);
  apply_paging(state, options + 5, query);
  return query;
}

proto::IndexQuery read_online_query(lua_State* state, int index) {
  const int options = push_options(state, index, {"channel", "limit", "cursor"});
  proto::IndexQuery query =
      make_online_query(lua_isnil(state, options) ? "" : read_name(state, options));
  apply_paging(state, options + 1, query);
  return query;
}

proto::IndexQuery make_online_query(const std::string& channel) {
  proto::IndexQuery query;
  query.set_online_channel(channel == broadcast_channel ? "" : channel);
  query.set_start_key(std::string(current_key_prefix));
  query.set_end_key(make_prefix_end(current_key_prefix));
  return query;
}

proto::IndexQuery continue_query(proto::IndexQuery query, const std::string& key) {
  if (query.is_descending() && key < query.end_key()) query.set_end_key(key);
  if (!query.is_descending() && key >= query.start_key()) query.set_start_key(key + '\0');
  return query;
}

std::string encode_cursor(const std::string& key) { return boost::algorithm::hex_lower(key); }

}  // namespace nimbara::script
