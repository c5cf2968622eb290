#include "operations/history/service/erasure_list.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <boost/endian/conversion.hpp>
#include <charconv>
#include <sstream>

#include "assets/hash.h"
#include "authority/state/authority_state.h"
#include "net/files.h"
#include "operations/history/database/time_text.h"
#include "storage/encoding.h"
#include "storage/posix_file_system.h"

namespace nimbara::history {
namespace {

constexpr mode_t list_file_mode = 0600;

// The fixed width reveals a truncated line.
template <typename Integer>
Integer parse_hexadecimal(const char* name, const std::string& text) {
  constexpr std::size_t digit_count = 2 * sizeof(Integer);
  Integer value = 0;
  const char* end = text.data() + text.size();
  if (text.size() != digit_count || std::from_chars(text.data(), end, value, 16).ptr != end) {
    throw std::invalid_argument(fmt::format(
        "{} must have {} hexadecimal digits; the list is truncated or damaged", name, digit_count));
  }
  return value;
}

// Appends all of `text` or nothing, since a truncated line would make the list unreadable.
void append_text(const std::filesystem::path& file, const std::string& text) {
  const auto throw_error = [&](int error) {
    throw std::system_error(error, std::generic_category(), "can't write " + file.string());
  };
  const int descriptor =
      ::open(file.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, list_file_mode);
  const std::unique_ptr<FILE, int (*)(FILE*)> stream(
      descriptor < 0 ? nullptr : ::fdopen(descriptor, "a"), std::fclose);
  if (!stream) throw_error(errno);
  std::ignore = ::flock(descriptor, LOCK_EX);  // Backups may share the list.
  const off_t previous_size = ::lseek(descriptor, 0, SEEK_END);
  const ssize_t byte_count = ::write(descriptor, text.data(), text.size());
  if (byte_count == std::ssize(text) && ::fsync(descriptor) == 0) return;
  const int error = byte_count >= 0 && byte_count < std::ssize(text) ? ENOSPC : errno;
  if (::ftruncate(descriptor, previous_size) == 0) std::ignore = ::fsync(descriptor);
  throw_error(error);
}

}  // namespace

CityStart get_city_start(const std::map<LogIndex, std::int64_t>& leader_starts) {
  if (leader_starts.empty()) return {};
  const auto& [index, time_us] = *leader_starts.begin();
  return {time_us, index == LogIndex{} || leader_starts.size() < max_leader_start_count};
}

ErasureList select_city_erasures(ErasureList list, CityStart city) {
  if (city.time_us == 0) return list;
  std::erase_if(list, [&](const auto& erasure) {
    const std::int64_t start_us = erasure.first.city_start_us;
    if (!city.is_exact) return start_us > city.time_us;
    return start_us != 0 ? start_us != city.time_us : erasure.second < city.time_us;
  });
  return list;
}

std::uint32_t compute_account_checksum(std::string_view account) {
  return storage::compute_checksum(account);
}

std::uint64_t compute_account_hash(std::string_view account) {
  return boost::endian::load_big_u64(assets::compute_hash(account).data());
}

ErasureList read_erasure_list(const std::filesystem::path& file) {
  ErasureList list;
  if (!std::filesystem::exists(file)) return list;
  std::string text = net::read_file(file);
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
    std::string checksum;
    std::string city;
    std::string hash;
    if (!(words >> time)) continue;
    try {
      if (std::string rest; !(words >> id >> checksum) || words >> city >> hash >> rest)
        throw std::invalid_argument(
            "expected one TIME ID CHECKSUM [CITY [HASH]] on each line, in UTF-8");
      const ErasedCharacter character{
          ObjectId{id}, parse_hexadecimal<std::uint32_t>("CHECKSUM", checksum),
          city.empty() ? 0
                       : static_cast<std::int64_t>(parse_hexadecimal<std::uint64_t>("CITY", city)),
          hash.empty() ? 0 : parse_hexadecimal<std::uint64_t>("HASH", hash)};
      list[character] = parse_time(time, WallTime::clock::now());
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
    // A line starts with its newline, so it never continues a line that an editor has saved.
    text += fmt::format("\n{} {} {:08x}", format_time(time_us), to_number(character.id),
                        character.account_checksum);
    if (character.city_start_us == 0) continue;
    text += fmt::format(" {:016x}", static_cast<std::uint64_t>(character.city_start_us));
    if (character.account_hash != 0) text += fmt::format(" {:016x}", character.account_hash);
  }
  // Release 0.5.0 has created it with the default mode. Only its owner can change that.
  std::ignore = ::chmod(file.c_str(), list_file_mode);
  if (text.empty() && std::filesystem::exists(file)) return;
  append_text(file, text);
  storage::PosixFileSystem().sync_directory(std::filesystem::absolute(file).parent_path());
}

}  // namespace nimbara::history
