// Typed access to one TOML table, with errors that name the key and its line.
#pragma once

#include <toml++/toml.h>

#include <optional>
#include <string>
#include <vector>

#include "tools/scenario/names.h"

namespace nimbara::bench {

// Throws std::runtime_error that names the line of a syntax error.
[[nodiscard]] toml::table parse_toml(std::string_view text);

// The inclusive interval that a number must lie in.
struct Bounds {
  double min = 0;
  double max = 1e9;
};

// Every method throws std::runtime_error for a value of the wrong type or outside its bounds.
class TableReader {
 public:
  // `path` names the table in messages, as in "faults[2]". A key outside `known_keys` is an error.
  TableReader(const toml::table& table, std::string path,
              std::initializer_list<std::string_view> known_keys);

  [[nodiscard]] bool has_key(std::string_view key) const { return table_.contains(key); }
  void require_keys(std::initializer_list<std::string_view> keys) const;
  // Throws an error about `key`, at the line of the table if the key is absent.
  [[noreturn]] void fail(std::string_view key, std::string_view message) const;

  // The overloads leave `value` unchanged if `key` is absent.
  void read(std::string_view key, bool& value) const;
  void read(std::string_view key, std::string& value) const;
  void read(std::string_view key, std::vector<std::string>& value) const;
  void read(std::string_view key, Point& value) const;
  void read(std::string_view key, std::vector<Point>& value) const;
  void read(std::string_view key, double& value, Bounds bounds = {}) const;
  void read(std::string_view key, std::int64_t& value, Bounds bounds = {}) const;
  void read(std::string_view key, int& value, Bounds bounds = {}) const;
  void read(std::string_view key, Range& value, Bounds bounds = {}) const;
  void read(std::string_view key, std::vector<double>& value, Bounds bounds = {}) const;

  template <typename Value>
  void read(std::string_view key, std::optional<Value>& value, Bounds bounds = {}) const {
    if (has_key(key)) read(key, value.emplace(), bounds);
  }

  template <typename Enumeration>
  requires std::is_enum_v<Enumeration>
  void read(std::string_view key, Enumeration& value) const {
    if (!has_key(key)) return;
    std::string name;
    read(key, name);
    value = parse_name<Enumeration>(key, name);
  }

  // Returns the enumerator with `name`, which is all or part of the value of `key`.
  template <typename Enumeration>
  [[nodiscard]] Enumeration parse_name(std::string_view key, std::string_view name) const {
    return static_cast<Enumeration>(find_name_index(key, name, get_names(Enumeration{})));
  }

  // Returns a reader of an empty table if `key` is absent.
  [[nodiscard]] TableReader get_table(std::string_view key,
                                      std::initializer_list<std::string_view> known_keys) const;
  [[nodiscard]] std::vector<TableReader> get_tables(
      std::string_view key, std::initializer_list<std::string_view> known_keys) const;

 private:
  [[nodiscard]] std::string get_key_path(std::string_view key) const;
  [[nodiscard]] const toml::array& get_array(std::string_view key, const toml::node& node) const;
  [[nodiscard]] double get_number(std::string_view key, const toml::node& node,
                                  Bounds bounds) const;
  [[nodiscard]] std::pair<double, double> get_pair(std::string_view key, const toml::node& node,
                                                   Bounds bounds) const;
  [[nodiscard]] std::size_t find_name_index(std::string_view key, std::string_view name,
                                            std::span<const std::string_view> names) const;

  const toml::table& table_;
  std::string path_;
};

}  // namespace nimbara::bench
