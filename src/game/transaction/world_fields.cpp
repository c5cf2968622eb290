#include "game/transaction/world_fields.h"

#include "protocol/codec/world_field_map.h"

namespace nimbara::game {
namespace {

constexpr int max_assignment_count = 64;

const proto::WorldField* find_current_field(const Transaction& transaction,
                                            const std::string& name) {
  const auto& assignments = transaction.get_record().world_fields();
  const auto latest = std::find_if(assignments.rbegin(), assignments.rend(),
                                   [&](const auto& field) { return field.name() == name; });
  if (latest != assignments.rend()) return &*latest;
  const WorldFieldMap* fields = transaction.get_world_fields();
  return fields == nullptr ? nullptr : fields->find_field(name);
}

}  // namespace

proto::Value get_world_field(const Transaction& transaction, const proto::FieldDefinition& field) {
  return read_world_field(field, find_current_field(transaction, field.name()));
}

void set_world_field(Transaction& transaction, const proto::FieldDefinition& field,
                     const proto::Value& value, std::uint64_t version) {
  require_within_limit(value.ByteSizeLong() <= max_world_field_byte_count,
                       "world field '{}' would take {} bytes; the limit is {}", field.name(),
                       value.ByteSizeLong(), max_world_field_byte_count);
  require_within_limit(transaction.get_record().world_fields_size() < max_assignment_count,
                       "world field '{}' exceeds the limit of {} assignments in one handler",
                       field.name(), max_assignment_count);
  const proto::WorldField* current = find_current_field(transaction, field.name());
  const std::uint64_t min_version = current == nullptr ? 1 : current->version() + 1;
  proto::WorldField& assignment = *transaction.get_record().add_world_fields();
  assignment.set_name(field.name());
  assignment.set_value(value.SerializeAsString());
  assignment.set_version(std::max(min_version, version));
}

}  // namespace nimbara::game
