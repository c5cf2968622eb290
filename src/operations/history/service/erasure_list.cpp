#include "operations/history/service/erasure_list.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <sstream>

#include "operations/history/database/time_text.h"
#include "protocol/codec/accounts.h"
#include "storage/encoding.h"
#include "storage/files.h"
#include "storage/posix_file_system.h"

namespace nimbara::history {

std::uint32_t compute_account_checksum(std::string_view account) {
  return storage::compute_checksum(account);
}

bool is_listed(const ErasureList& list, ObjectId character, std::string_view unique_key) {
  const std::optional<AccountKey> key = parse_account_key(unique_key);
  return key && list.contains({character, compute_account_checksum(key->account)});
}

ErasureList read_erasure_list(const std::filesystem::path& file) {
  ErasureList list;
  if (!std::filesystem::exists(file)) return list;
  storage::PosixFileSystem file_system;
  std::string text = storage::read_file(file_system, file);
  boost::replace_all(text, "\xEF\xBB\xBF",
                     "");  // Concatenated lists have several byte order marks.
  boost::replace_all(text, "\r\n", "\n");
  std::ranges::replace(text, '\r', '\n');
  std::istringstream lines(text);
  std::string line;
  for (std::size_t number = 1; std::getline(lines, line); ++number) {
    std::istringstream words(line);
    std::string time;
    std::uint64_t id = 0;
    std::uint32_t checksum = 0;
    if (!(words >> time)) continue;
    try {
      if (std::string rest; !(words >> id >> std::hex >> checksum) || words >> rest)
        throw std::invalid_argument("expected one TIME ID CHECKSUM on each line, in UTF-8");
      list[{ObjectId{id}, checksum}] = parse_time(time, WallTime::clock::now());
    } catch (const std::invalid_argument& error) {
      throw std::runtime_error(fmt::format("{}:{}: {}", file.string(), number, error.what()));
    }
  }
  return list;
}

void extend_erasure_list(const std::filesystem::path& file, const ErasureList& additions) {
  const ErasureList list = read_erasure_list(file);
  std::string text;
  for (const auto& [character, time_us] : additions) {
    if (list.contains(character)) continue;
    text += fmt::format("\n{} {} {:08x}", format_time(time_us), to_number(character.id),
                        character.account_checksum);
  }
  if (text.empty() && std::filesystem::exists(file)) return;
  // A line starts with its newline, so an append never continues a line that an editor has saved.
  const std::unique_ptr<FILE, int (*)(FILE*)> stream(std::fopen(file.c_str(), "ae"), std::fclose);
  if (!stream || ::write(::fileno(stream.get()), text.data(), text.size()) != std::ssize(text) ||
      ::fsync(::fileno(stream.get())) != 0) {
    throw std::system_error(errno, std::generic_category(), "can't write " + file.string());
  }
  storage::PosixFileSystem().sync_directory(std::filesystem::absolute(file).parent_path());
}

}  // namespace nimbara::history
