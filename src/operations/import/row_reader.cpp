#include "operations/import/row_reader.h"

#include <fmt/format.h>

#include <boost/algorithm/string/case_conv.hpp>

#include "core/limits.h"
#include "game/transaction/custom_fields.h"
#include "game/transaction/objects.h"
#include "protocol/codec/accounts.h"
#include "script/bindings/saved_state.h"

namespace nimbara::data_import {
namespace {

using world::Section;

constexpr std::size_t max_row_count = 10'000'000;
constexpr std::size_t max_object_count = 20'000'000;  // A row's quantity may make many stacks.
constexpr std::size_t max_error_count = 1'000;
constexpr std::size_t max_id_byte_count = 256;
// The key of a further character ends with a separator and two digits.
constexpr std::size_t max_account_byte_count =
    max_unique_key_byte_count - account_key_prefix.size() - 3;

// Returns the type `character`, with the values of [new_character] as its defaults.
proto::TypeDefinition make_character_type(const proto::ObjectData& new_character,
                                          const game::Content& content) {
  proto::TypeDefinition type;
  if (const proto::TypeDefinition* declared = content.find_type(character_type_name))
    type = *declared;
  type.set_name(std::string(character_type_name));
  type.set_kind(proto::KIND_PLAYER_CHARACTER);
  type.set_version(std::max(type.version(), 1U));
  *type.mutable_public_state() = game::get_public_state(new_character);
  type.mutable_public_state()->clear_fields();
  for (proto::FieldDefinition& field : *type.mutable_fields())
    *field.mutable_changed_default() = game::get_field(new_character, field);
  return type;
}

// Returns an empty text if the key is absent or has an error.
std::string read_identifier(Section& section, std::string_view key, std::size_t max_byte_count) {
  const toml::node* node = section.find_node(key);
  if (node != nullptr && node->is_integer()) return std::to_string(node->ref<std::int64_t>());
  const std::optional<std::string> text = section.read_text(key, max_byte_count);
  if (text && text->empty()) section.report(key, "the string is empty");
  return text.value_or("");
}

std::string hash_values(const toml::table& table) {
  std::ostringstream stream;
  stream << toml::json_formatter(table);
  return make_row_key({}, stream.view());
}

}  // namespace

RowReader::RowReader(const proto::WorldDefinition& definition, bool runs_on_create)
    : definition_(definition), set_{.runs_on_create = runs_on_create, .definition = definition} {
  objects_.add_type(make_character_type(definition.new_character(), content_));
  for (const proto::TypeDefinition& type : content_.get_message().types()) {
    if (type.name() != character_type_name) objects_.add_type(type);
  }
}

void RowReader::read_file(const std::string& name, std::istream& stream,
                          const std::function<void()>& handle_progress) {
  origin_ = {.file_index = static_cast<std::uint32_t>(set_.file_names.size())};
  set_.file_names.push_back(name);
  const std::string extension =
      boost::to_lower_copy(std::filesystem::path(name).extension().string());
  std::unique_ptr<RowSource> source;
  if (extension == ".csv" || extension == ".tsv") {
    source = make_csv_source(stream, content_);
  } else if (extension == ".jsonl" || extension == ".ndjson" || extension == ".json") {
    source = make_json_lines_source(stream);
  } else {
    return errors_.push_back(
        {name, 0, "expected a name that ends with .jsonl, .ndjson, .json, .csv or .tsv"});
  }
  if (stream.peek() == std::istream::traits_type::eof())
    return errors_.push_back({name, 0, "the file is empty"});
  while (errors_.size() < max_error_count) {
    const std::size_t previous_error_count = errors_.size();
    try {
      const std::optional<toml::table> table = source->read_row();
      if (!table) return;
      origin_.line = source->get_row_line();
      Section section(*table, {}, errors_);
      read_row(section);
    } catch (const InvalidRow& error) {
      errors_.push_back({.cause = error.what()});
    }
    for (world::ValidationError& validation_error :
         std::span(errors_).subspan(previous_error_count)) {
      // An error of the whole row has an empty key path.
      validation_error = {
          name, source->get_row_line(),
          validation_error.cause.substr(validation_error.cause.starts_with(": ") ? 2 : 0)};
    }
    if (handle_progress) handle_progress();
  }
}

RowSet RowReader::take_rows() && {
  // A row with an error may be missing, and its items would be reported as well.
  if (errors_.empty()) attach_item_rows(items_, set_, errors_);
  if (!errors_.empty()) throw InvalidImport(std::move(errors_));
  return std::move(set_);
}

void RowReader::read_row(Section& section) {
  if (set_.rows.size() + items_.size() == max_row_count) {
    throw InvalidImport({set_.make_error(
        origin_, fmt::format("one command imports at most {} rows", max_row_count))});
  }
  row_reference_indexes_.clear();
  const proto::TypeDefinition* type = objects_.find_type(section);
  if (type == nullptr) return;
  type->kind() == proto::KIND_ITEM ? read_item(section) : read_root(section, *type);
  section.report_unknown_keys();
  if (object_count_ > max_object_count) {
    throw InvalidImport({set_.make_error(
        origin_, fmt::format("one command creates at most {} objects", max_object_count))});
  }
}

void RowReader::read_root(Section& section, const proto::TypeDefinition& type) {
  std::string id = read_identifier(section, "id", max_id_byte_count);
  world::Placement placement = objects_.read_root(section, type);
  proto::Object& root = placement.objects.front();
  const bool is_character = type.kind() == proto::KIND_PLAYER_CHARACTER;
  const std::string key = is_character ? read_character(section, root) : root.data().unique_key();
  if (id.empty()) id = key;
  if (id.empty() && !is_character) section.require_key("id");
  if (type.kind() == proto::KIND_DOOR && game::get_public_state(root.data()).door_width_mm() >
                                             content_.get_message().max_door_width_mm())
    section.report("width_m", "the door is wider than every door of the world's files");
  if (!set_.runs_on_create) {
    proto::ServerState state = game::get_server_state(root.data());
    std::set<std::string> names = creation_names_[type.name()];
    names.emplace();  // Also for a later first unnamed handler.
    script::set_creation_names(*state.mutable_script(), names);
    root.mutable_data()->set_server_state(state.SerializeAsString());
  }
  for (const proto::Object& object : placement.objects) {
    if (!object.data().unique_key().empty())
      set_.unique_keys.push_back({set_.rows.size(), object.data().unique_key()});
  }
  set_.rows.push_back(make_row(section, id, std::move(placement)));
}

void RowReader::read_item(Section& section) {
  std::string id = read_identifier(section, "id", max_id_byte_count);
  section.require_key("holder");
  std::optional<Reference> holder = read_reference(section, "holder");
  world::Placement placement;
  std::size_t& held_count = held_counts_[holder ? holder->row_key : ""];
  if (held_count > max_held_object_count) {
    section.accept_unknown_keys();  // attach_item_rows refuses the holder.
  } else {
    held_count += objects_.read_item(section, ObjectId{}, /*depth=*/1, placement);
  }
  if (!holder) return;
  if (id.empty() && !placement.objects.empty()) id = placement.objects.front().data().unique_key();
  items_.push_back({make_row(section, id, std::move(placement)), std::move(*holder),
                    hash_values(section.get_table())});
}

std::string RowReader::read_character(Section& section, proto::Object& character) {
  section.require_key("account");
  std::string account = read_identifier(section, "account", max_account_byte_count);
  if (account.starts_with(console_account_prefix) ||
      std::ranges::any_of(account, [](unsigned char byte) { return byte < ' '; })) {
    section.report(
        "account",
        fmt::format("an account has no control character, and does not start with \"{}\"",
                    console_account_prefix));
  }
  proto::ObjectData& data = *character.mutable_data();
  if (!data.unique_key().empty()) section.report("unique_key", "a character's key is its account");
  if (section.read_boolean("is_allowlisted").value_or(false)) {
    proto::ControllerState state = game::get_controller_state(data);
    state.mutable_access()->set_is_allowlisted(true);
    data.set_controller_state(state.SerializeAsString());
  }
  const auto& spawn_points = definition_.spawn_points();
  if (!character.has_pose()) {
    *character.mutable_pose() =
        spawn_points.empty()
            ? proto::Pose()
            : spawn_points[static_cast<int>(set_.accounts.size()) % spawn_points.size()];
  }
  set_.accounts.push_back({set_.rows.size(), account});
  return account;
}

std::optional<Reference> RowReader::read_reference(Section& section, std::string_view key) const {
  const std::string text = read_identifier(section, key, 2 * max_id_byte_count);
  if (text.empty()) return std::nullopt;
  std::string_view type_name = character_type_name;
  std::string_view id = text;
  const std::size_t separator = id.find(':');
  if (separator != std::string_view::npos && objects_.has_type(id.substr(0, separator))) {
    type_name = id.substr(0, separator);
    id.remove_prefix(separator + 1);
  }
  return Reference{origin_, make_row_key(type_name, id), fmt::format("{} \"{}\"", type_name, id),
                   type_name == character_type_name};
}

std::uint64_t RowReader::read_placeholder(Section& section, std::string_view key) {
  std::optional<Reference> reference = read_reference(section, key);
  if (!reference) return 0;
  const auto [entry, is_new] =
      reference_indexes_.try_emplace(reference->row_key, set_.references.size());
  if (is_new) set_.references.push_back(std::move(*reference));
  row_reference_indexes_.push_back(entry->second);
  return first_placeholder + entry->second;
}

Row RowReader::make_row(Section& section, const std::string& id, world::Placement placement) {
  Row row{.origin = origin_,
          .object_count = placement.objects.size(),
          .reference_indexes = row_reference_indexes_};
  object_count_ += row.object_count;
  proto::CreateRows::Row message;
  for (proto::Object& object : placement.objects) *message.add_objects() = std::move(object);
  row.objects = message.SerializeAsString();
  if (id.empty()) return row;
  const std::string& type_name = section.get_table()["type"].ref<std::string>();
  row.row_key = make_row_key(type_name, id);
  if (const auto [entry, is_new] = origins_.try_emplace(row.row_key, origin_); !is_new) {
    section.report("id", fmt::format("{}:{} is also the {} \"{}\"; give each row its own id",
                                     set_.file_names[entry->second.file_index], entry->second.line,
                                     type_name, id));
  }
  return row;
}

}  // namespace nimbara::data_import
