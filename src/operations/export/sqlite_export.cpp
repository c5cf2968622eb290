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
#include "protocol/codec/field_values.h"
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

using FieldValues = std::map<std::string, proto::Value>;

// Returns the values that no field of `type` can hold, if the object is of an older version.
FieldValues list_unmigrated_values(const proto::TypeDefinition& type,
                                   const proto::ObjectData& data) {
  FieldValues values;
  if (data.state_version() >= type.version()) return values;
  const proto::ServerState server = game::get_server_state(data);
  const proto::ControllerState controller = game::get_controller_state(data);
  const proto::PublicState visible = game::get_public_state(data);
  std::set<std::string> valid_names;
  for (const auto* fields :
       {&server.fields(), &controller.fields(), &visible.fields(), &server.undeclared_fields()}) {
    for (const proto::Field& saved : *fields) {
      const auto field =
          std::ranges::find(type.fields(), saved.name(), &proto::FieldDefinition::name);
      proto::Value converted = saved.value();
      if (field != type.fields().end() && convert_to_field_type(*field, converted)) {
        valid_names.insert(saved.name());
      } else {
        values.emplace(saved.name(), saved.value());
      }
    }
  }
  // A value that equals its field's first default is not saved.
  for (const proto::TypeDefinition::RetiredField& retired : type.retired_fields()) {
    const proto::FieldDefinition& field = retired.field();
    const std::uint32_t first_version = field.first_migration_version() == 0
                                            ? retired.last_version()
                                            : field.first_migration_version() - 1;
    if (first_version <= data.state_version() && data.state_version() <= retired.last_version())
      values.emplace(field.name(), get_implicit_value(field));
  }
  for (const std::string& name : valid_names) values.erase(name);
  return values;
}

// Returns the names of those values, by type.
std::map<const proto::TypeDefinition*, std::set<std::string>> list_unmigrated_names(
    const CitySnapshot& city, const game::Content& content) {
  std::map<const proto::TypeDefinition*, std::set<std::string>> names;
  city.visit_objects([&](const Object& object, const CitySnapshot::Location&) {
    const proto::TypeDefinition* type = content.find_type(read_type_name(*object.data));
    if (type == nullptr) return;
    for (const auto& [name, value] : list_unmigrated_values(*type, *object.data))
      names[type].insert(name);
  });
  return names;
}

struct FieldTable {
  history::Statement insert;
  std::vector<std::string> former_names;  // The columns after those of the type's fields.
};

// The columns of `unmigrated_names` have no type, so that SQLite converts none of their values.
FieldTable create_field_table(history::Database& database, const std::string& table,
                              const proto::TypeDefinition& type,
                              std::set<std::string> unmigrated_names) {
  // By the numbers of FieldDefinition::Type.
  constexpr std::array column_types{"INTEGER", "INTEGER", "REAL", "TEXT", "INTEGER", "TEXT"};
  std::set<std::string> column_names{"id"};
  std::string columns = "id INTEGER PRIMARY KEY";
  std::string parameters = "?";
  const auto add_column = [&](const std::string& name, const char* column_type) {
    columns += fmt::format(", {} {}", make_identifier(name, column_names), column_type);
    parameters += ",?";
  };
  for (const proto::FieldDefinition& field : type.fields())
    add_column(field.name(),
               unmigrated_names.erase(field.name()) != 0 ? "" : column_types.at(field.type()));
  for (const std::string& name : unmigrated_names) add_column(name, "");
  database.execute(fmt::format("CREATE TABLE {} ({})", table, columns));
  return {database.prepare(fmt::format("INSERT INTO {} VALUES ({})", table, parameters)),
          {unmigrated_names.begin(), unmigrated_names.end()}};
}

class ObjectWriter {
 public:
  ObjectWriter(history::Database& database, const game::Content& content, const CitySnapshot& city)
      : content_(content),
        users_(city.get_shards().front().metadata.users),
        insert_object_(
            database.prepare("INSERT INTO objects VALUES (?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?)")),
        insert_character_(database.prepare("INSERT INTO characters VALUES (?,?,?,?,?,?,?,?,?)")),
        insert_link_(database.prepare("INSERT INTO links VALUES (?,?)")) {
    std::set<std::string> table_names;
    auto unmigrated_names = list_unmigrated_names(city, content);
    for (const proto::TypeDefinition& type : content.get_message().types()) {
      if (type.fields().empty() && !unmigrated_names.contains(&type)) continue;
      field_tables_.emplace(
          &type, create_field_table(database, make_identifier("fields_" + type.name(), table_names),
                                    type, unmigrated_names[&type]));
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
    const auto table = field_tables_.find(content_.find_type(type_name));
    if (table != field_tables_.end()) write_fields(object, *table->first, table->second);
  }

 private:
  static void write_fields(const Object& object, const proto::TypeDefinition& type,
                           FieldTable& table) {
    const FieldValues unmigrated_values = list_unmigrated_values(type, *object.data);
    history::Statement& insert = table.insert.bind(object.id);
    int position = 1;
    for (const proto::FieldDefinition& field : type.fields()) {
      const auto saved = unmigrated_values.find(field.name());
      bind_field_value(
          insert, ++position,
          saved != unmigrated_values.end() ? saved->second : read_saved_field(*object.data, field));
    }
    for (const std::string& name : table.former_names) {
      ++position;
      if (unmigrated_values.contains(name))
        bind_field_value(insert, position, unmigrated_values.at(name));
    }
    std::ignore = insert.step();
  }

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
  std::map<const proto::TypeDefinition*, FieldTable> field_tables_;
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
  ObjectWriter writer(database, content, city);
  std::size_t object_count = 0;
  city.visit_objects([&](const Object& object, const CitySnapshot::Location& location) {
    writer.write_object(object, location);
    ++object_count;
  });
  database.execute(fmt::format("{} {} COMMIT", indexes, user_access_update));
  return object_count;
}

}  // namespace nimbara::data_export
