#include "operations/history/service/configuration_values.h"

#include <fmt/core.h>

#include <CLI/Error.hpp>
#include <CLI/Validators.hpp>
#include <algorithm>

namespace nimbara::history {

std::string read_string(const toml::node& node) {
  const auto text = node.value_exact<std::string>();
  if (!text || text->empty()) throw std::invalid_argument("expected a string that is not empty");
  return *text;
}

std::int64_t read_size(const toml::node& node) {
  std::string text = read_string(node);
  try {
    std::ignore = CLI::AsSizeValue(/*kb_is_1000=*/true)(text);
  } catch (const CLI::ValidationError&) {
    throw std::invalid_argument("expected a size like \"500MB\" or \"2GiB\"");
  }
  return std::min<std::uint64_t>(std::stoull(text), std::numeric_limits<std::int64_t>::max());
}

void read_table(const toml::node& node, std::string_view name,
                const std::function<bool(std::string_view, const toml::node&)>& read_field) {
  if (!node.is_table()) {
    throw std::runtime_error(
        fmt::format("line {}: {} must be a table", node.source().begin.line, name));
  }
  for (const auto& [key, value] : *node.as_table()) {
    try {
      if (!read_field(key, value)) throw std::invalid_argument("unknown key");
    } catch (const std::exception& error) {
      throw std::runtime_error(fmt::format("line {}: {}.{}: {}", value.source().begin.line, name,
                                           key.str(), error.what()));
    }
  }
}

}  // namespace nimbara::history
