#include "tools/scenario/sections.h"

#include "tools/scenario/object_counts.h"

namespace nimbara::bench {

void check_zone_reference(const TableReader& table, std::string_view key, const std::string& name,
                          const Scenario& scenario) {
  if (name != city_zone_name) check_reference(table, key, name, scenario.zones, "zones");
}

void read_zone_reference(const TableReader& table, std::string_view key, std::string& name,
                         const Scenario& scenario) {
  table.read(key, name);
  if (table.has_key(key)) check_zone_reference(table, key, name, scenario);
}

std::vector<std::string> read_cohort_references(const TableReader& table,
                                                const Scenario& scenario) {
  std::vector<std::string> names;
  table.read("cohorts", names);
  for (const std::string& name : names) {
    check_reference(table, "cohorts", name, scenario.cohorts, "cohorts");
  }
  return names;
}

void check_object_counts(const TableReader& table, std::string_view key, const Scenario& scenario) {
  for (int number = proto::KIND_PLAYER_CHARACTER; number <= proto::KIND_ITEM; ++number) {
    const auto kind = static_cast<proto::Kind>(number);
    const std::int64_t reserved_count = count_reserved_objects(scenario, kind);
    if (reserved_count > get_object_count(scenario, kind)) {
      table.fail(key,
                 fmt::format("this and earlier entries need {} objects, but objects.{} is {}",
                             reserved_count, get_name(kind), get_object_count(scenario, kind)));
    }
  }
}

}  // namespace nimbara::bench
