// Typed access to one TOML table of a world file.
#pragma once

#include <toml++/toml.h>

#include <functional>
#include <optional>

#include "world/validation_error.h"

namespace nimbara::world {

template <typename Number>
struct Range {
  Number min{};
  Number max{};
};

// A bad value is recorded as an error and then treated as absent, so that one pass finds them all.
// The keys that the caller asks for are the known ones.
class Section {
 public:
  using Visitor = std::function<void(Section&)>;

  // `path` names the table in messages, as in "placements.bank"; `name` is its own key.
  Section(const toml::table& table, std::string file, std::vector<ValidationError>& errors,
          std::string path = {}, std::string name = {});

  [[nodiscard]] const toml::table& get_table() const { return table_; }
  [[nodiscard]] const std::string& get_name() const { return name_; }
  [[nodiscard]] const std::string& get_file() const { return file_; }
  // Records an error at `key`, or at the table if the key is empty or absent.
  void report(std::string_view key, std::string_view cause);
  // Call it after the last read.
  void report_unknown_keys();
  // For a table whose keys can't be judged after an earlier error.
  void accept_unknown_keys() { accepts_unknown_keys_ = true; }
  void require_key(std::string_view key);

  [[nodiscard]] const toml::node* find_node(std::string_view key);
  [[nodiscard]] std::optional<bool> read_boolean(std::string_view key);
  [[nodiscard]] std::optional<std::int64_t> read_integer(std::string_view key,
                                                         Range<std::int64_t> range);
  [[nodiscard]] std::optional<double> read_number(std::string_view key, Range<double> range);
  [[nodiscard]] std::optional<std::string> read_text(std::string_view key,
                                                     std::size_t max_byte_count);
  // Returns the index in `names` of the key's value. `noun` says what the names are.
  [[nodiscard]] std::optional<std::size_t> read_choice(std::string_view key, std::string_view noun,
                                                       const std::vector<std::string>& names);

  // These call `visitor` for a table, for each element of an array of tables, and for each table
  // inside a table. They then report the unknown keys of what was visited.
  void visit_table(std::string_view key, const Visitor& visitor);
  void visit_array(std::string_view key, const Visitor& visitor);
  void visit_named_tables(std::string_view key, const Visitor& visitor);

 private:
  [[nodiscard]] std::string get_key_path(std::string_view key) const;
  // Returns nullptr if the key is absent, or reports it and returns nullptr unless it has `type`.
  [[nodiscard]] const toml::node* find_node(std::string_view key, toml::node_type type,
                                            std::string_view expectation);
  void visit_child(const toml::table& table, std::string path, std::string_view name,
                   const Visitor& visitor);

  const toml::table& table_;
  std::string file_;
  std::vector<ValidationError>& errors_;
  std::string path_;
  std::string name_;
  std::vector<std::string> known_keys_;
  bool accepts_unknown_keys_ = false;
};

// Returns an integer or a float as a double.
[[nodiscard]] std::optional<double> to_finite_number(const toml::node& node);

}  // namespace nimbara::world
