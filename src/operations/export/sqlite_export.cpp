#include "operations/export/sqlite_export.h"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>

#include "game/transaction/content.h"
#include "game/transaction/objects.h"
#include "index/saved_fields.h"
#include "operations/console/city_reader.h"
#include "operations/history/database/sqlite.h"
#include "operations/history/database/value_json.h"
#include "protocol/codec/accounts.h"
#include "protocol/codec/user_rows.h"

namespace nimbara::data_export {
namespace {

using history::CitySnapshot;

constexpr auto fixed_tables = R"(
PRAGMA user_version = 1;
CREATE TABLE shards (shard INTEGER PRIMARY KEY, log_index INTEGER NOT NULL, time_us INTEGER NOT NULL);
CREATE TABLE objects (
  id INTEGER PRIMARY KEY, kind TEXT NOT NULL, type TEXT, version INTEGER NOT NULL, name TEXT,
  unique_key TEXT, balance INTEGER NOT NULL, quantity INTEGER NOT NULL,
  holder INTEGER, root INTEGER, message INTEGER, shard INTEGER,
  instance INTEGER, x REAL, y REAL, z REAL, heading_degrees REAL);
CREATE TABLE characters (
  id INTEGER PRIMARY KEY, account TEXT, number INTEGER, is_online INTEGER NOT NULL,
  is_deleted INTEGER NOT NULL, is_service INTEGER NOT NULL, is_allowlisted INTEGER NOT NULL,
  ban_expiry_us INTEGER, ban_reason TEXT);
CREATE TABLE links (id INTEGER NOT NULL, linked_id INTEGER NOT NULL, PRIMARY KEY (id, linked_id));
CREATE TABLE messages (
  id INTEGER PRIMARY KEY, sender INTEGER, target INTEGER, balance INTEGER NOT NULL,
  is_returned INTEGER NOT NULL);
CREATE TABLE world_fields (name TEXT PRIMARY KEY, value);
)";

constexpr auto indexes = R"(
CREATE INDEX objects_by_root ON objects (root) WHERE holder IS NOT NULL;
CREATE INDEX objects_by_holder ON objects (holder) WHERE holder IS NOT NULL;
CREATE INDEX characters_by_account ON characters (account);
)";

// A character that is in no row yet has the Access of its user's first character.
constexpr auto user_access_update = R"(
UPDATE characters SET (is_allowlisted, ban_expiry_us, ban_reason) = (
  SELECT is_allowlisted, ban_expiry_us, ban_reason FROM characters AS oldest
  WHERE oldest.account = characters.account ORDER BY number LIMIT 1) WHERE number > 1;
)";

template <typename Value>
std::optional<Value> to_nullable(Value value) {
  return value == Value{} ? std::nullopt : std::optional(std::move(value));
}

void bind_field_value(history::Statement& statement, int position, const proto::Value& value) {
  if (value.has_boolean()) statement.bind_at(position, value.boolean());
  if (value.has_integer()) statement.bind_at(position, value.integer());
  if (value.has_number()) statement.bind_at(position, value.number());
  if (value.has_text()) statement.bind_at(position, value.text());
  if (value.has_object()) statement.bind_at(position, to_nullable(value.object()));
  if (value.has_list() || value.has_table())
    statement.bind_at(position, history::convert_value(value.SerializeAsString()).text);
}

// SQLite ignores the case of names, so a name that is in use gets a final underscore.
std::string make_identifier(std::string name, std::set<std::string>& used_names) {
  while (!used_names.insert(boost::to_lower_copy(name)).second) name += '_';
  return fmt::format("\"{}\"", boost::replace_all_copy(name, "\"", "\"\""));
}

// Returns the statement that inserts a row.
history::Statement create_field_table(history::Database& database, const std::string& table,
                                      const proto::TypeDefinition& type) {
  // By the numbers of FieldDefinition::Type.
  constexpr std::array column_types{"INTEGER", "INTEGER", "REAL", "TEXT", "INTEGER", "TEXT"};
  std::set<std::string> column_names{"id"};
  std::string columns = "id INTEGER PRIMARY KEY";
  std::string parameters = "?";
  for (const proto::FieldDefinition& field : type.fields()) {
    columns += fmt::format(", {} {}", make_identifier(field.name(), column_names),
                           column_types.at(field.type()));
    parameters += ",?";
  }
  database.execute(fmt::format("CREATE TABLE {} ({})", table, columns));
  return database.prepare(fmt::format("INSERT INTO {} VALUES ({})", table, parameters));
}

class ObjectWriter {
 public:
  ObjectWriter(history::Database& database, const game::Content& content, const UserTable& users)
      : content_(content),
        users_(users),
        insert_object_(
            database.prepare("INSERT INTO objects VALUES (?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?)")),
        insert_character_(database.prepare("INSERT INTO characters VALUES (?,?,?,?,?,?,?,?,?)")),
        insert_link_(database.prepare("INSERT INTO links VALUES (?,?)")) {
    std::set<std::string> table_names;
    for (const proto::TypeDefinition& type : content.get_message().types()) {
      if (type.fields().empty()) continue;
      field_inserts_.emplace(
          &type, create_field_table(database, make_identifier("fields_" + type.name(), table_names),
                                    type));
    }
  }

  void write_object(const Object& object, const CitySnapshot::Location& location) {
    const proto::ObjectData& data = *object.data;
    const std::string_view type_name = read_type_name(data);
    const bool is_character = data.kind() == proto::KIND_PLAYER_CHARACTER;
    const auto if_positioned = [&](auto value) {
      return object.has_pose ? std::optional(value) : std::nullopt;
    };
    const auto [x, y, z] = object.pose.position;
    insert_object_.run(object.id, console::get_kind_name(data.kind()), to_nullable(type_name),
                       data.state_version(), to_nullable(game::get_public_state(data).name()),
                       is_character ? std::nullopt : to_nullable(data.unique_key()), data.balance(),
                       data.quantity(), to_nullable(object.holder), to_nullable(location.root),
                       to_nullable(location.message), location.shard,
                       if_positioned(object.pose.instance), if_positioned(to_meters(x)),
                       if_positioned(to_meters(y)), if_positioned(to_meters(z)),
                       if_positioned(object.pose.heading * 360.0 / 65'536));
    for (const std::uint64_t link : data.links()) insert_link_.run(object.id, link);
    if (is_character) write_character(object);
    const auto fields = field_inserts_.find(content_.find_type(type_name));
    if (fields == field_inserts_.end()) return;
    history::Statement& insert = fields->second.bind(object.id);
    for (int position = 1; const proto::FieldDefinition& field : fields->first->fields())
      bind_field_value(insert, ++position, read_saved_field(data, field));
    std::ignore = insert.step();
  }

 private:
  void write_character(const Object& character) {
    const AccountKey key =
        parse_account_key(character.data->unique_key()).value_or(AccountKey{{}, 0});
    proto::ControllerState state = game::get_controller_state(*character.data);
    if (const std::optional<proto::UserRow> row = users_.find_row(users_.find_user(character.id)))
      write_user_copy(make_user_copy(*row, *find_row_character(*row, character.id)), state);
    const proto::Access& access = state.access();
    insert_character_.run(character.id, to_nullable(key.account), to_nullable(key.character_number),
                          character.layers != 0, state.user().deletion_wall_time_us() != 0,
                          access.is_service(), access.is_allowlisted(),
                          to_nullable(access.ban_expiry_wall_time_us()),
                          to_nullable(access.ban_reason()));
  }

  const game::Content& content_;
  const UserTable& users_;
  history::Statement insert_object_;
  history::Statement insert_character_;
  history::Statement insert_link_;
  std::map<const proto::TypeDefinition*, history::Statement> field_inserts_;
};

void write_metadata(history::Database& database, const CitySnapshot& city,
                    const game::Content& content) {
  WorldFieldMap world_fields;
  for (const AuthoritySnapshot& shard : city.get_shards()) {
    const ShardMetadata& metadata = shard.metadata;
    database.prepare("INSERT INTO shards VALUES (?,?,?)")
        .run(metadata.definition->shard(), metadata.index,
             metadata.lineage.last_record().wall_time_us());
    world_fields.merge_fields(metadata.world_fields.to_proto());
  }
  history::Statement insert = database.prepare("INSERT INTO world_fields VALUES (?,?)");
  for (const proto::FieldDefinition& field : content.get_message().world_fields()) {
    bind_field_value(insert.bind(field.name()), 2,
                     read_world_field(field, world_fields.find_field(field.name())));
    std::ignore = insert.step();
  }
}

}  // namespace

std::size_t write_database(const CitySnapshot& city, const std::filesystem::path& file) {
  const game::Content content(*city.get_shards().front().metadata.definition);
  history::Database database(file, history::Database::Access::create);
  database.execute(fmt::format("PRAGMA journal_mode = OFF; PRAGMA cache_size = -65536; BEGIN; {}",
                               fixed_tables));
  write_metadata(database, city, content);
  history::Statement insert_message = database.prepare("INSERT INTO messages VALUES (?,?,?,?,?)");
  for (const proto::Message& message : city.get_messages()) {
    insert_message.run(message.id(), to_nullable(message.sender()), to_nullable(message.target()),
                       message.amount(), message.is_returned());
  }
  ObjectWriter writer(database, content, city.get_shards().front().metadata.users);
  std::size_t object_count = 0;
  city.visit_objects([&](const Object& object, const CitySnapshot::Location& location) {
    writer.write_object(object, location);
    ++object_count;
  });
  database.execute(fmt::format("{} {} COMMIT", indexes, user_access_update));
  return object_count;
}

}  // namespace nimbara::data_export
