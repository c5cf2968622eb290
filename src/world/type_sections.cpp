#include "world/type_sections.h"

#include <fmt/format.h>

#include <map>

namespace nimbara::world {
namespace {

constexpr std::string_view extension_keys[] = {"fields", "indexes"};

bool is_definition(const Section& section) {
  std::size_t key_count = section.get_table().size();
  for (const std::string_view key : extension_keys)
    key_count -= section.get_table().contains(key) ? 1 : 0;
  return key_count > 0;
}

// Returns whether `section` defines anything that `earlier` defines.
bool report_conflicts(Section& section, const Section& earlier) {
  bool has_conflict = is_definition(section) && is_definition(earlier);
  if (has_conflict) {
    section.report("", fmt::format("{} defines this name too; a further file may only add "
                                   "`fields` and `indexes`",
                                   earlier.get_file()));
  }
  for (const std::string_view key : extension_keys) {
    const toml::table* members = section.get_table()[key].as_table();
    if (members == nullptr) continue;
    section.visit_table(key, [&](Section& member_section) {
      member_section.accept_unknown_keys();
      for (const auto& [name, member] : *members) {
        if (!earlier.get_table()[key][name.str()]) continue;
        member_section.report(name.str(),
                              fmt::format("{} defines this name too", earlier.get_file()));
        has_conflict = true;
      }
    });
  }
  return has_conflict;
}

}  // namespace

std::deque<TypeSections> collect_type_sections(std::deque<Section>& roots) {
  std::deque<TypeSections> types;
  std::map<std::string, std::size_t> indexes_by_name;
  for (Section& root : roots) {
    root.visit_named_tables("types", [&](Section& section) {
      const auto [entry, is_new] = indexes_by_name.emplace(section.get_name(), types.size());
      TypeSections& sections = is_new ? types.emplace_back() : types[entry->second];
      bool has_conflict = false;
      for (const Section& earlier : sections) has_conflict |= report_conflicts(section, earlier);
      if (!has_conflict)
        is_definition(section) ? sections.push_front(section) : sections.push_back(section);
      section.accept_unknown_keys();
    });
  }
  return types;
}

}  // namespace nimbara::world
