// Reads the tables of cluster.toml that configure services.
#pragma once

#include <toml++/toml.h>

#include <functional>
#include <string>

namespace nimbara::history {

// Both throw std::invalid_argument.
[[nodiscard]] std::string read_string(const toml::node& node);
// Sizes are written as on the command line.
[[nodiscard]] std::int64_t read_size(const toml::node& node);

// `read_field` returns false for an unknown key. Its errors get the line and the key.
void read_table(const toml::node& node, std::string_view name,
                const std::function<bool(std::string_view, const toml::node&)>& read_field);

}  // namespace nimbara::history
