#include "game/transaction/world_fields.h"

#include "protocol/codec/world_field_map.h"

namespace nimbara::game {
namespace {

constexpr int max_assignment_count = 64;

}  // namespace

const proto::WorldField* find_world_field(const Transaction& transaction, const std::string& name) {
  const auto& assignments = transaction.get_record().world_fields();
  const auto latest = std::find_if(assignments.rbegin(), assignments.rend(),
                                   [&](const auto& field) { return field.name() == name; });
  if (latest != assignments.rend()) return &*latest;
  const WorldFieldMap* fields = transaction.get_world_fields();
  return fields == nullptr ? nullptr : fields->find_field(name);
}

void assign_world_field(Transaction& transaction, const std::string& name, std::string value,
                        std::uint64_t version) {
  require_within_limit(transaction.get_record().world_fields_size() < max_assignment_count,
                       "'{}' exceeds the limit of {} assignments of world fields and changes of "
                       "instances in one handler",
                       name, max_assignment_count);
  proto::WorldField& assignment = *transaction.get_record().add_world_fields();
  assignment.set_name(name);
  assignment.set_value(std::move(value));
  assignment.set_version(version);
}

proto::Value get_world_field(const Transaction& transaction, const proto::FieldDefinition& field) {
  return read_world_field(field, find_world_field(transaction, field.name()));
}

void set_world_field(Transaction& transaction, const proto::FieldDefinition& field,
                     const proto::Value& value, std::uint64_t version) {
  require_within_limit(value.ByteSizeLong() <= max_world_field_byte_count,
                       "world field '{}' would take {} bytes; the limit is {}", field.name(),
                       value.ByteSizeLong(), max_world_field_byte_count);
  assign_world_field(transaction, field.name(), value.SerializeAsString(), version);
}

bool has_assigned_world_field(const Transaction& transaction, const std::string& name) {
  return std::ranges::count(transaction.get_record().world_fields(), name,
                            &proto::WorldField::name) > 0;
}

void order_world_fields(Transaction& transaction, std::uint64_t writer) {
  auto& assignments = *transaction.get_record().mutable_world_fields();
  std::uint64_t version = 0;
  std::map<std::string, proto::WorldField> latest_assignments;
  for (const proto::WorldField& assignment : assignments) {
    const proto::WorldField* replaced =
        transaction.get_world_fields()->find_field(assignment.name());
    version = std::max({version, assignment.version(), replaced ? replaced->version() + 1 : 0});
    latest_assignments[assignment.name()] = assignment;
  }
  assignments.Clear();
  for (auto& [name, assignment] : latest_assignments) {
    assignment.set_version(version);
    assignment.set_writer(writer);
    *assignments.Add() = std::move(assignment);
  }
}

}  // namespace nimbara::game
