#include "game/transaction/custom_fields.h"

#include <algorithm>
#include <array>
#include <bitset>
#include <numeric>

#include "game/transaction/objects.h"

namespace nimbara::game {
namespace {

using proto::FieldDefinition;
using Visibility = FieldDefinition::Visibility;
using Fields = google::protobuf::RepeatedPtrField<proto::Field>;

// In ascending order of their audience, which is also that of their numbers.
constexpr std::array visibilities{FieldDefinition::VISIBILITY_SERVER,
                                  FieldDefinition::VISIBILITY_CONTROLLER,
                                  FieldDefinition::VISIBILITY_PUBLIC};

// Edits of their visibility can bring all fields of an object into one section.
constexpr std::size_t max_total_byte_count = visibilities.size() * max_field_byte_count;

struct Sections {
  explicit Sections(const proto::ObjectData& data)
      : server_state(get_server_state(data)),
        controller_state(get_controller_state(data)),
        public_state(get_public_state(data)) {}

  Fields& get_fields(Visibility visibility) {
    if (visibility == FieldDefinition::VISIBILITY_PUBLIC) return *public_state.mutable_fields();
    if (visibility == FieldDefinition::VISIBILITY_CONTROLLER)
      return *controller_state.mutable_fields();
    return *server_state.mutable_fields();
  }

  [[nodiscard]] std::size_t count_field_bytes() const {
    return count_bytes(server_state.fields()) + count_bytes(controller_state.fields()) +
           count_bytes(public_state.fields());
  }

  void save(Transaction& transaction, ObjectId id, Visibility visibility) const {
    if (visibility == FieldDefinition::VISIBILITY_PUBLIC)
      return transaction.set_state(id, public_state);
    if (visibility == FieldDefinition::VISIBILITY_CONTROLLER)
      return transaction.set_state(id, controller_state);
    transaction.set_state(id, server_state);
  }

  // `message` is an ObjectData or an Operation.Update.
  template <typename Message>
  void serialize(Message& message) const {
    message.set_server_state(server_state.SerializeAsString());
    message.set_controller_state(controller_state.SerializeAsString());
    message.set_public_state(public_state.SerializeAsString());
  }

  proto::ServerState server_state;
  proto::ControllerState controller_state;
  proto::PublicState public_state;
};

std::optional<proto::Value> take_value(Fields& fields, const std::string& name) {
  const auto field = std::ranges::find(fields, name, &proto::Field::name);
  if (field == fields.end()) return std::nullopt;
  proto::Value value = std::move(*field->mutable_value());
  fields.erase(field);
  return value;
}

void insert_value(Fields& fields, const std::string& name, const proto::Value& value) {
  const auto index =
      std::ranges::count_if(fields, [&](const proto::Field& other) { return other.name() < name; });
  proto::Field& added = *fields.Add();
  added.set_name(name);
  *added.mutable_value() = value;
  std::rotate(fields.pointer_begin() + index, fields.pointer_end() - 1, fields.pointer_end());
}

Visibility get_visibility(const proto::TypeDefinition* type, const proto::Field& saved) {
  const FieldDefinition* field = type == nullptr ? nullptr : find_field(*type, saved.name());
  // The elements of a table don't affect its conversion, and are costly to copy.
  proto::Value value;
  if (saved.value().has_list() || saved.value().has_table()) {
    value.mutable_list();
  } else {
    value = saved.value();
  }
  return field != nullptr && convert_to_field_type(*field, value)
             ? field->visibility()
             : FieldDefinition::VISIBILITY_SERVER;
}

// Returns what an assignment of `value` saves, or nullptr if the field then has its implicit value.
const proto::Value* find_value_to_save(const FieldDefinition& field, const proto::Value& value) {
  const proto::Value& resolved =
      value.type_case() == proto::Value::TYPE_NOT_SET ? field.changed_default() : value;
  const bool is_implicit = resolved.type_case() == proto::Value::TYPE_NOT_SET ||
                           are_equal(resolved, get_implicit_value(field));
  return is_implicit ? nullptr : &resolved;
}

proto::Field make_field(const std::string& name, const proto::Value& value) {
  proto::Field field;
  field.set_name(name);
  *field.mutable_value() = value;
  return field;
}

bool has_room(const Fields& fields, const proto::Field& field) {
  return count_bytes(fields) + field.ByteSizeLong() <= max_total_byte_count;
}

using ChangedSections = std::bitset<visibilities.size()>;

ChangedSections assign_field(ObjectId id, const FieldAssignment& assignment, Sections& sections) {
  const FieldDefinition& field = *assignment.field;
  const proto::Value* resolved = find_value_to_save(field, assignment.value);
  ChangedSections changed;
  const std::size_t total_byte_limit = std::max(max_total_byte_count, sections.count_field_bytes());
  for (const Visibility visibility : visibilities) {
    Fields& fields = sections.get_fields(visibility);
    const bool is_saved = visibility == field.visibility() && resolved != nullptr;
    // A change of visibility may have filled the section beyond the limit.
    const std::size_t max_byte_count =
        is_saved ? std::max(max_field_byte_count, count_bytes(fields)) : 0;
    const auto previous = std::ranges::find(fields, field.name(), &proto::Field::name);
    const bool was_saved = previous != fields.end();
    if (was_saved == is_saved && (!is_saved || are_equal(previous->value(), *resolved))) continue;
    if (was_saved) fields.erase(previous);
    if (is_saved) {
      insert_value(fields, field.name(), *resolved);
      const std::size_t byte_count = count_bytes(fields);
      require_within_limit(byte_count <= max_byte_count,
                           "field '{}': the fields of its visibility in object {} would have {} "
                           "bytes; the limit is {}",
                           field.name(), to_number(id), byte_count, max_byte_count);
      require_within_limit(sections.count_field_bytes() <= total_byte_limit,
                           "field '{}': the fields of object {} would exceed the limit of {} bytes",
                           field.name(), to_number(id), total_byte_limit);
    }
    changed.set(visibility);
  }
  return changed;
}

// Turns the undeclared values that `type` declares by now into fields of the server section.
void adopt_declared_values(const proto::TypeDefinition& type, proto::ServerState& state) {
  for (proto::Field& saved : Fields(state.undeclared_fields())) {
    const FieldDefinition* field = find_field(type, saved.name());
    if (field == nullptr) continue;
    take_value(*state.mutable_undeclared_fields(), saved.name());
    if (convert_to_field_type(*field, *saved.mutable_value()) &&
        find_value_to_save(*field, saved.value()) != nullptr)
      insert_value(*state.mutable_fields(), saved.name(), saved.value());
  }
}

// Returns no value if the object needs no change.
std::optional<Sections> plan_relocation(const Content& content, const Object& object) {
  const std::string type_name = get_type_name(object);
  if (type_name.empty()) return std::nullopt;
  const proto::TypeDefinition* type = content.find_type(type_name);
  Sections sections(*object.data);
  const std::uint32_t saved_revision = sections.server_state.type_revision();
  const std::uint32_t revision = type == nullptr ? saved_revision : type->revision();
  if (saved_revision > revision) return std::nullopt;
  sections.server_state.set_type_revision(revision);
  bool has_changed = saved_revision != revision;
  if (type != nullptr && has_changed && object.data->state_version() == type->version())
    adopt_declared_values(*type, sections.server_state);
  for (const Visibility source : visibilities) {
    const auto is_in_its_section = [&](const proto::Field& field) {
      return get_visibility(type, field) == source;
    };
    if (std::ranges::all_of(sections.get_fields(source), is_in_its_section)) continue;
    for (const proto::Field& field : Fields(sections.get_fields(source))) {
      Visibility destination = get_visibility(type, field);
      if (destination == source || (destination > source && needs_migration(content, object)))
        continue;
      if (!has_room(sections.get_fields(destination), field)) {
        destination = FieldDefinition::VISIBILITY_SERVER;  // It has room for every field.
        if (destination == source) continue;
      }
      take_value(sections.get_fields(source), field.name());
      insert_value(sections.get_fields(destination), field.name(), field.value());
      has_changed = true;
    }
  }
  return has_changed ? std::optional(std::move(sections)) : std::nullopt;
}

}  // namespace

bool are_equal(const proto::Value& left, const proto::Value& right) {
  const auto are_fields_equal = [](const proto::Field& first, const proto::Field& second) {
    return first.name() == second.name() && are_equal(first.value(), second.value());
  };
  // World files give `{}` as an empty table, and Lua as an empty list.
  if ((left.has_list() || left.has_table()) && (right.has_list() || right.has_table())) {
    return std::ranges::equal(left.list().elements(), right.list().elements(), are_equal) &&
           std::ranges::equal(left.table().fields(), right.table().fields(), are_fields_equal);
  }
  return left.SerializeAsString() == right.SerializeAsString();
}

// The value may still be in the section of a former visibility.
proto::Value get_field(const proto::ObjectData& data, const FieldDefinition& field) {
  Sections sections(data);
  for (const Visibility visibility : visibilities) {
    std::optional<proto::Value> value = take_value(sections.get_fields(visibility), field.name());
    if (value && convert_to_field_type(field, *value)) return std::move(*value);
  }
  return get_implicit_value(field);
}

void set_field(Transaction& transaction, ObjectId id, const FieldDefinition& field,
               const proto::Value& value) {
  const FieldAssignment assignment{&field, value};
  set_fields(transaction, id, {&assignment, 1});
}

void set_fields(Transaction& transaction, ObjectId id,
                std::span<const FieldAssignment> assignments) {
  Sections sections(*transaction.get_object(id).data);
  ChangedSections changed;
  for (const FieldAssignment& assignment : assignments)
    changed |= assign_field(id, assignment, sections);
  for (const Visibility visibility : visibilities) {
    if (changed[visibility]) sections.save(transaction, id, visibility);
  }
}

std::map<std::string, proto::Value> collect_saved_fields(const proto::ObjectData& data) {
  std::map<std::string, proto::Value> values;
  Sections sections(data);
  for (const Visibility visibility : visibilities) {
    for (const proto::Field& field : sections.get_fields(visibility))
      values[field.name()] = field.value();
  }
  return values;
}

// A change of visibility may have filled a section beyond the limit, so it may keep its size.
bool fits_section_limits(const proto::ObjectData& data,
                         std::span<const FieldAssignment> assignments) {
  std::array<Fields, visibilities.size()> previous_fields;
  std::array<Fields, visibilities.size()> assigned_fields;
  std::map<std::string, proto::Value> previous_values = collect_saved_fields(data);
  for (const auto& [field, value] : assignments) {
    if (const auto previous = previous_values.extract(field->name()))
      previous_fields.at(field->visibility()).Add(make_field(field->name(), previous.mapped()));
    if (const proto::Value* resolved = find_value_to_save(*field, value))
      assigned_fields.at(field->visibility()).Add(make_field(field->name(), *resolved));
  }
  for (const auto& [name, value] : previous_values)
    previous_fields[FieldDefinition::VISIBILITY_SERVER].Add(make_field(name, value));
  const auto count_total_bytes = [](const auto& sections) {
    return std::transform_reduce(sections.begin(), sections.end(), std::size_t{0}, std::plus{},
                                 count_bytes<proto::Field>);
  };
  if (count_total_bytes(assigned_fields) >
      std::max(max_total_byte_count, count_total_bytes(previous_fields)))
    return false;
  return std::ranges::all_of(visibilities, [&](Visibility visibility) {
    return count_bytes(assigned_fields[visibility]) <=
           std::max(max_field_byte_count, count_bytes(previous_fields[visibility]));
  });
}

void replace_fields(Transaction& transaction, ObjectId id,
                    std::span<const FieldAssignment> assignments) {
  const Object object = transaction.get_object(id);
  const proto::TypeDefinition* type = transaction.get_content().find_type(object);
  Sections previous(*object.data);
  Sections sections = previous;
  for (const Visibility visibility : visibilities) sections.get_fields(visibility).Clear();
  for (const auto& [field, value] : assignments) {
    const proto::Value* resolved = find_value_to_save(*field, value);
    if (resolved == nullptr) continue;
    const proto::Field saved = make_field(field->name(), *resolved);
    Visibility visibility = std::min(field->visibility(), get_visibility(type, saved));
    if (!has_room(sections.get_fields(visibility), saved))
      visibility = FieldDefinition::VISIBILITY_SERVER;
    insert_value(sections.get_fields(visibility), field->name(), *resolved);
  }
  for (const Visibility visibility : visibilities) {
    if (!previous.get_fields(visibility).empty() || !sections.get_fields(visibility).empty())
      sections.save(transaction, id, visibility);
  }
}

void initialize_fields(const proto::TypeDefinition& type, proto::ObjectData& data) {
  if (type.revision() == 0 &&
      std::ranges::none_of(type.fields(), &FieldDefinition::has_changed_default))
    return;
  Sections sections(data);
  sections.server_state.set_type_revision(type.revision());
  for (const FieldDefinition& field : type.fields()) {
    if (!field.has_changed_default()) continue;
    Fields& fields = sections.get_fields(field.visibility());
    const proto::Value value = take_value(fields, field.name()).value_or(field.changed_default());
    if (!are_equal(value, get_implicit_value(field))) insert_value(fields, field.name(), value);
  }
  sections.serialize(data);
}

bool needs_migration(const Content& content, const Object& object) {
  if (content.get_message().scripts().empty()) return false;
  const proto::TypeDefinition* type = content.find_type(object);
  return type != nullptr && object.data->state_version() < type->version() &&
         get_server_state(*object.data).type_revision() <= type->revision();
}

void relocate_fields(Transaction& transaction, ObjectId id) {
  const std::optional<Sections> sections =
      plan_relocation(transaction.get_content(), transaction.get_object(id));
  if (!sections) return;
  proto::Operation::Update update;
  sections->serialize(update);
  transaction.rearrange_state(id, std::move(update));
}

bool needs_field_relocation(const Content& content, const Object& object) {
  return plan_relocation(content, object).has_value();
}

std::vector<ObjectId> relocate_fields_of_moved_items(Transaction& transaction) {
  const Content& content = transaction.get_content();
  std::vector<ObjectId> outdated_ids;
  for (const TouchedObject& touched : transaction.get_editor().get_touched_objects()) {
    const Object* item = transaction.get_store().find(touched.id);
    if (item == nullptr || item->is_root() ||
        (touched.before && touched.before->holder == item->holder))
      continue;
    if (needs_migration(content, *item) || needs_field_relocation(content, *item))
      outdated_ids.push_back(item->id);
  }
  if (outdated_ids.empty()) return {};
  std::size_t byte_count = transaction.get_record().ByteSizeLong();
  for (const ObjectId id : outdated_ids) {
    byte_count += estimate_byte_count(*transaction.get_object(id).data);
    if (byte_count > max_transaction_byte_count) break;
    relocate_fields(transaction, id);
  }
  return outdated_ids;
}

}  // namespace nimbara::game
