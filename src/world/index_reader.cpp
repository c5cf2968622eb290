#include "world/index_reader.h"

#include <fmt/format.h>

#include <algorithm>

#include "index/index_key.h"

namespace nimbara::world {
namespace {

// Returns why `index` can't continue with the field `name`, or "" if it can.
std::string describe_invalid_field(const proto::TypeDefinition& type,
                                   const proto::IndexDefinition& index, const std::string& name) {
  const auto field = std::ranges::find(type.fields(), name, &proto::FieldDefinition::name);
  if (field == type.fields().end()) {
    std::vector<std::string> names;
    for (const proto::FieldDefinition& other : type.fields()) names.push_back(other.name());
    return fmt::format("unknown field \"{}\"{}", name, suggest_name(name, names));
  }
  if (field->type() == proto::FieldDefinition::TYPE_TABLE)
    return fmt::format("field \"{}\" is a table, which has no order", name);
  if (std::ranges::count(index.field_names(), name) > 0)
    return fmt::format("field \"{}\" is listed twice", name);
  return {};
}

void read_index(Section& section, proto::TypeDefinition& type) {
  if (type.indexes_size() == max_type_index_count)
    section.report("", fmt::format("a type has at most {} indexes", max_type_index_count));
  if (type.kind() == proto::KIND_ITEM)
    section.report("", "an item has no index; index a record that holds or names it");
  proto::IndexDefinition& index = *type.add_indexes();
  index.set_name(section.get_name());
  const toml::node* node = section.find_node("fields");
  const toml::array* names = node == nullptr ? nullptr : node->as_array();
  if (names == nullptr || !names->is_homogeneous(toml::node_type::string) ||
      names->size() > max_index_field_count) {
    return section.report(
        "fields", fmt::format("expected an array of 1 to {} field names", max_index_field_count));
  }
  for (const toml::node& element : *names) {
    const auto& name = element.ref<std::string>();
    if (const std::string cause = describe_invalid_field(type, index, name); !cause.empty())
      section.report("fields", cause);
    index.add_field_names(name);
  }
}

}  // namespace

void read_index_definitions(Section& section, proto::TypeDefinition& type) {
  section.visit_named_tables("indexes", [&](Section& index) { read_index(index, type); });
}

}  // namespace nimbara::world
