// A history file is the text of `file_header`, then the harness's record and the clients, as
// FieldWriter encodes them. A new field of their structs therefore needs a new version.
#include <fmt/core.h>

#include <fstream>
#include <sstream>

#include "tools/history/field_codec.h"
#include "tools/history/history.h"

namespace nimbara::bench {
namespace {

constexpr std::string_view file_header = "nimbara history 4\n";

}  // namespace

void save_history(const History& history, const std::filesystem::path& path) {
  std::ofstream file(path, std::ios::binary);
  FieldWriter writer;
  writer.write_value(history.harness);
  writer.write_number(history.clients.size());
  file << file_header << writer.take_bytes();
  for (const ClientHistory& client : history.clients) {
    writer.write_value(client);
    file << writer.take_bytes();
  }
  file.close();
  if (!file)
    throw std::system_error(errno, std::generic_category(), "cannot write " + path.string());
}

History load_history(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file)
    throw std::system_error(errno, std::generic_category(), "cannot open " + path.string());
  std::ostringstream contents;
  contents << file.rdbuf();  // A read error shows as a truncation.
  try {
    if (!contents.view().starts_with(file_header)) {
      throw std::invalid_argument("it is not a history of format version 4");
    }
    FieldReader reader(contents.view().substr(file_header.size()));
    return {reader.read_value<HarnessRecord>(), reader.read_value<std::vector<ClientHistory>>()};
  } catch (const std::invalid_argument& error) {
    throw std::runtime_error(fmt::format("cannot read {}: {}", path.string(), error.what()));
  }
}

}  // namespace nimbara::bench
