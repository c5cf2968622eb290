// The parts of the parser. Each reads some tables of the root and may refer to the earlier ones.
#pragma once

#include <fmt/format.h>

#include "tools/scenario/table_reader.h"

namespace nimbara::bench {

void read_world_sections(const TableReader& root, Scenario& scenario);
void read_workload_sections(const TableReader& root, Scenario& scenario);
void read_faults(const TableReader& root, Scenario& scenario);
void read_pass_conditions(const TableReader& root, Scenario& scenario);

inline constexpr Bounds positive_bounds{1e-6, 1e9};
inline constexpr Bounds fraction_bounds{0, 1};
inline constexpr Bounds percent_bounds{0, 100};
inline constexpr Bounds exponent_bounds{0, 20};
inline constexpr Bounds rate_bounds{0, 10'000};

// Fails unless `name`, the value of `key`, is in `entries`, which `table_name` names.
template <typename Entry>
void check_reference(const TableReader& table, std::string_view key, const std::string& name,
                     const std::vector<Entry>& entries, std::string_view table_name) {
  if (name.empty() || find_by_name(entries, name) == nullptr) {
    table.fail(key, fmt::format("\"{}\" is not a name in {}", name, table_name));
  }
}

// Reads an optional reference to one of `entries`.
template <typename Entry>
void read_reference(const TableReader& table, std::string_view key, std::string& name,
                    const std::vector<Entry>& entries, std::string_view table_name) {
  table.read(key, name);
  if (table.has_key(key)) check_reference(table, key, name, entries, table_name);
}

// Reads the key "name", which must differ from the names in `earlier_entries`.
template <typename Entry>
[[nodiscard]] std::string read_unique_name(const TableReader& table,
                                           const std::vector<Entry>& earlier_entries) {
  constexpr std::size_t max_name_byte_count = 100;
  table.require_keys({"name"});
  std::string name;
  table.read("name", name);
  if (name.empty() || name.size() > max_name_byte_count) {
    table.fail("name", fmt::format("expected 1 to {} bytes", max_name_byte_count));
  }
  if (find_by_name(earlier_entries, name) != nullptr) {
    table.fail("name", fmt::format("\"{}\" is defined twice", name));
  }
  return name;
}

void check_zone_reference(const TableReader& table, std::string_view key, const std::string& name,
                          const Scenario& scenario);
void read_zone_reference(const TableReader& table, std::string_view key, std::string& name,
                         const Scenario& scenario);
[[nodiscard]] std::vector<std::string> read_cohort_references(const TableReader& table,
                                                              const Scenario& scenario);

// Fails, naming `key`, if the tables read so far need more objects than `objects` has.
void check_object_counts(const TableReader& table, std::string_view key, const Scenario& scenario);

}  // namespace nimbara::bench
