// The functions that read indexes, the online players and recent transfers.
#include <fmt/core.h>

#include "game/transaction/objects.h"
#include "index/query_pages.h"
#include "index/saved_fields.h"
#include "protocol/codec/accounts.h"
#include "protocol/codec/conversions.h"
#include "protocol/codec/field_values.h"
#include "script/bindings/api.h"
#include "script/bindings/query_options.h"

namespace nimbara::script {
namespace {

constexpr std::int64_t query_cost = 25'000;  // Each costs a commit, and a rerun of the handler.
constexpr std::int64_t field_cost = 20;
constexpr std::size_t bytes_per_instruction = 8;
constexpr int max_channel_message_count = 2'048;

// Returns what an entry shows of `data`.
std::string encode_entry_values(const proto::IndexQuery& query, const proto::ObjectData& data) {
  if (query.omits_objects()) return {};
  proto::Value::Table values;
  for (auto& [name, value] : game::collect_saved_fields(data)) {
    proto::Field& field = *values.add_fields();
    field.set_name(name);
    *field.mutable_value() = std::move(value);
  }
  return fmt::format("{} {} {} {} {}", data.state_version(), data.balance(), data.unique_key(),
                     game::get_public_state(data).name(), values.SerializeAsString());
}

// Adds the difference between `before` and `after` to `saved`, which may be older than both. So an
// assignment counts even if it makes no difference.
void apply_own_changes(Invocation& invocation, const Object& before, const Object& after,
                       proto::Object& saved) {
  const auto& assignments = invocation.get_assignments();
  proto::ObjectData& data = *saved.mutable_data();
  std::map<std::string, proto::Value> values = game::collect_saved_fields(data);
  std::map<std::string, proto::Value> former_values = game::collect_saved_fields(*before.data);
  for (const auto& [id, field] : assignments) {
    if (id != after.id || field == nullptr) continue;
    former_values.erase(field->name());
    values.erase(field->name());
  }
  for (const auto& [name, value] : game::collect_saved_fields(*after.data)) {
    const auto former = former_values.extract(name);
    if (!former || !game::are_equal(former.mapped(), value)) values[name] = value;
  }
  for (const auto& [name, value] : former_values) values.erase(name);
  // An entry reads a field from whichever section has it.
  proto::ServerState server_state = game::get_server_state(data);
  server_state.clear_fields();
  for (const auto& [name, value] : values) {
    proto::Field& field = *server_state.add_fields();
    field.set_name(name);
    *field.mutable_value() = value;
  }
  proto::PublicState public_state = game::get_public_state(data);
  public_state.clear_fields();
  const std::string name = game::get_public_state(*after.data).name();
  if (name != game::get_public_state(*before.data).name() ||
      std::ranges::count(assignments, BoundTables::FieldKey{after.id, nullptr}) > 0) {
    public_state.set_name(name);
  }
  data.set_server_state(server_state.SerializeAsString());
  data.set_public_state(public_state.SerializeAsString());
  data.clear_controller_state();
  data.set_balance(data.balance() + after.data->balance() - before.data->balance());
  if (before.pose != after.pose || invocation.get_transaction().has_teleported(after.id))
    *saved.mutable_pose() = to_proto(after.pose);
}

// Returns the saved page, with the changes that the transaction has made so far.
proto::IndexPage fetch_page(lua_State* state, Invocation& invocation,
                            const proto::IndexQuery& query) {
  const game::Transaction& transaction = invocation.get_transaction();
  invocation.save_bound_tables([&](const Object& object) {
    return !query.omits_objects() &&
           (query.has_schema() ? read_type_name(*object.data) == query.schema().type_name()
                               : game::get_kind(object) == proto::KIND_PLAYER_CHARACTER);
  });
  const auto& touched_objects = transaction.get_editor().get_touched_objects();
  Sandbox::get(state).consume_instructions(query_cost + field_cost * std::ssize(touched_objects) +
                                           std::ssize(invocation.get_assignments()));
  const auto find_key = [&](const Object* object) -> std::optional<std::string> {
    const auto key = object != nullptr ? make_query_key(query, *object) : std::nullopt;
    return key && is_in_range(query, *key) ? key : std::nullopt;
  };

  proto::IndexQuery saved_query = query;
  HashSet<ObjectId> changed_ids;
  std::vector<proto::IndexEntry> changed_entries;
  // Their entries stay in their positions. Each has its states before and after the changes.
  std::map<ObjectId, std::pair<const Object*, const Object*>> edited_objects;
  for (const TouchedObject& touched : touched_objects) {
    const Object* object = transaction.get_store().find(touched.id);
    const Object* before = touched.before ? &*touched.before : nullptr;
    const std::optional<std::string> former_key = find_key(before);
    std::optional<std::string> key = find_key(object);
    if (before != nullptr && (former_key || key)) {
      if (former_key == key && before->data->state_version() == object->data->state_version() &&
          before->data->balance() <= object->data->balance()) {
        if (!query.omits_objects()) edited_objects.emplace(touched.id, std::pair(before, object));
        continue;
      }
      // The entry shows values that the script may not have read, and the page must be as recent.
      invocation.get_digest().add_bytes(encode_entry_values(query, *before->data));
    }
    changed_ids.insert(touched.id);
    // The saved page needs a replacement for each entry that the transaction may have removed.
    if (former_key) saved_query.set_max_entry_count(saved_query.max_entry_count() + 1);
    if (key) changed_entries.push_back(make_index_entry(query, std::move(*key), *object));
  }
  for (const auto& [id, field] : invocation.get_assignments()) {
    const Object* object = transaction.get_store().find(id);
    if (object != nullptr && !query.omits_objects() && !changed_ids.contains(id))
      edited_objects.try_emplace(id, object, object);
  }
  const proto::IndexPage* saved_page =
      invocation.get_host().request_page(saved_query, invocation.start_query(query.start_key()));
  if (saved_page == nullptr) invocation.wait_for_rerun();

  std::vector<const proto::IndexEntry*> entries;
  for (const proto::IndexEntry& entry : saved_page->entries()) {
    const ObjectId id = read_key_id(entry.key());
    if (const auto edited = edited_objects.find(id); edited != edited_objects.end()) {
      const auto [before, after] = edited->second;
      apply_own_changes(invocation, *before, *after,
                        *changed_entries.emplace_back(entry).mutable_object());
    } else if (!changed_ids.contains(id)) {
      entries.push_back(&entry);
    }
  }
  for (const proto::IndexEntry& entry : changed_entries) entries.push_back(&entry);
  proto::IndexPage page = merge_pages(query, std::array{saved_page}, std::move(entries));
  if (page.has_more() && page.entries().empty()) {
    // The changes have removed all of a page that ended at its byte limit.
    return fetch_page(state, invocation,
                      continue_query(query, saved_page->entries().rbegin()->key()));
  }
  return page;
}

void push_entry(lua_State* state, const game::Content& content, const proto::Object& object) {
  const proto::ObjectData& data = object.data();
  const proto::TypeDefinition* type = content.find_type(read_type_name(data));
  if (type == nullptr) type = &proto::TypeDefinition::default_instance();
  const auto& fields = type->fields();
  Sandbox::get(state).consume_instructions(
      field_cost * fields.size() +
      static_cast<std::int64_t>(data.ByteSizeLong() / bytes_per_instruction));
  lua_createtable(state, 0, 6);
  push_object(state, ObjectId{object.id()});
  lua_setfield(state, -2, "object");
  push_string(state, game::get_public_state(data).name());
  lua_setfield(state, -2, "name");
  lua_pushinteger(state, data.balance());
  lua_setfield(state, -2, "balance");
  if (object.has_pose()) {
    push_position(state, from_proto(object.pose()));
    lua_setfield(state, -2, "position");
  }
  if (const auto key = parse_account_key(data.unique_key());
      key && data.kind() == proto::KIND_PLAYER_CHARACTER) {
    push_string(state, key->account);
    lua_setfield(state, -2, "account");
  }
  lua_createtable(state, 0, fields.size());
  for (int index = 0; const proto::Value& value : read_saved_fields(data, *type)) {
    push_value(state, value);
    lua_setfield(state, -2, fields[index++].name().c_str());
  }
  lua_setfield(state, -2, "fields");
}

// Pushes the entries and the cursor.
int push_page(lua_State* state, Invocation& invocation, const proto::IndexQuery& query) {
  const proto::IndexPage page = fetch_page(state, invocation, query);
  lua_createtable(state, page.entries_size(), 0);
  for (lua_Integer count = 0; const proto::IndexEntry& entry : page.entries()) {
    push_entry(state, invocation.get_transaction().get_content(), entry.object());
    lua_rawseti(state, -2, ++count);
  }
  page.has_more() ? push_string(state, encode_cursor(page.entries().rbegin()->key()))
                  : lua_pushnil(state);
  return 2;
}

void set_awaited_creation(const Invocation& invocation, const std::string& type_name,
                          proto::IndexQuery& query) {
  if (!invocation.must_await_creation(type_name)) return;
  query.set_awaits_creation(true);
  const std::set<std::string> names = invocation.get_handlers().list_creation_names(type_name);
  if (names != std::set<std::string>{""})
    query.mutable_creation_names()->Assign(names.begin(), names.end());
}

int query_index(lua_State* state, Invocation& invocation) {
  const std::string type_name = read_name(state, 1);
  const std::string index_name = read_name(state, 2);
  const proto::TypeDefinition* type =
      invocation.get_transaction().get_content().find_type(type_name);
  if (type == nullptr) raise_error(state, fmt::format("the world has no type '{}'", type_name));
  const auto index = std::ranges::find(type->indexes(), index_name, &proto::IndexDefinition::name);
  if (index == type->indexes().end())
    raise_error(state, fmt::format("type '{}' has no index '{}'", type_name, index_name));
  proto::IndexQuery query = read_index_query(state, 3, make_index_schema(*type, *index));
  set_awaited_creation(invocation, type_name, query);
  return push_page(state, invocation, query);
}

int list_online_players(lua_State* state, Invocation& invocation) {
  const std::string type_name(character_type_name);
  proto::IndexQuery query = read_online_query(state, 1);
  set_awaited_creation(invocation, type_name, query);
  if (const auto* type = invocation.get_transaction().get_content().find_type(type_name))
    query.set_character_version(type->version());
  return push_page(state, invocation, query);
}

int send_channel_message(lua_State* state, Invocation& invocation) {
  const ObjectId sender = invocation.read_root(1).id;
  proto::IndexQuery query = make_online_query(read_name(state, 2));
  query.set_max_entry_count(max_channel_message_count);
  query.set_omits_objects(true);
  proto::MessagePayload payload;
  payload.mutable_script()->set_name(read_name(state, 3));
  payload.mutable_script()->set_definition_version(invocation.get_definition_version());
  *payload.mutable_script()->mutable_arguments() =
      read_value(state, push_options(state, 4, {"arguments"}));
  const proto::IndexPage members = fetch_page(state, invocation, query);
  game::require_within_limit(!members.has_more(), "channel '{}' has more than {} online members",
                             query.online_channel(), max_channel_message_count);
  for (const proto::IndexEntry& member : members.entries())
    invocation.get_transaction().send_message(sender, read_key_id(member.key()), 0, {}, payload);
  lua_pushinteger(state, members.entries_size());
  return 1;
}

int list_recent_transfers(lua_State* state, Invocation& invocation) {
  const Object root = invocation.read_root(1);
  const proto::TypeDefinition* type = invocation.get_transaction().get_content().find_type(root);
  if (type == nullptr || type->recent_transfer_count() == 0) {
    raise_error(state, fmt::format("the type of object {} sets no recent_transfer_count",
                                   to_number(root.id)));
  }
  const proto::ServerState saved = game::get_server_state(*root.data);
  const int saved_count = saved.recent_transfers_size();
  const int count = std::min(saved_count, static_cast<int>(type->recent_transfer_count()));
  lua_createtable(state, count, 0);
  for (int number = 1; number <= count; ++number) {
    const proto::BalanceChange& change = saved.recent_transfers(saved_count - number);
    invocation.get_digest().add_bytes(change.SerializeAsString());
    lua_createtable(state, 0, 4);
    lua_pushnumber(state, to_seconds(std::chrono::microseconds(change.wall_time_us())));
    lua_setfield(state, -2, "time");
    lua_pushinteger(state, change.amount());
    lua_setfield(state, -2, "amount");
    push_object(state, ObjectId{change.counterparty()});
    lua_setfield(state, -2, "counterparty");
    push_string(state, change.action());
    lua_setfield(state, -2, "action");
    lua_rawseti(state, -2, number);
  }
  return 1;
}

}  // namespace

void open_query_functions(lua_State* state) {
  const luaL_Reg functions[] = {
      {"query_index", bind<query_index>},
      {"list_online_players", bind<list_online_players>},
      {"send_channel_message", bind<send_channel_message>},
      {"list_recent_transfers", bind<list_recent_transfers>},
      {},
  };
  luaL_setfuncs(state, functions, 0);
}

}  // namespace nimbara::script
