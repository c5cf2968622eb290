#include "operations/history/database/key_search.h"

#include <algorithm>
#include <boost/locale/encoding_utf.hpp>
#include <clocale>
#include <cwctype>

#include "operations/history/database/queries.h"
#include "operations/history/database/schema.h"
#include "protocol/codec/accounts.h"

namespace nimbara::history {
namespace {

std::wstring fold_case(std::string_view text) {
  static auto* const locale = ::newlocale(LC_CTYPE_MASK, "C.UTF-8", nullptr);
  std::wstring folded = boost::locale::conv::utf_to_utf<wchar_t>(text.begin(), text.end());
  for (wchar_t& character : folded) {
    character = locale != nullptr ? ::towupper_l(character, locale) : std::towupper(character);
  }
  return folded;
}

}  // namespace

TextMatcher::TextMatcher(std::string_view text) : text_(fold_case(text)) {}

std::optional<MatchRank> TextMatcher::match_name(std::string_view name) const {
  const std::wstring folded = fold_case(name);
  std::optional<MatchRank> rank;
  for (std::size_t index = folded.find(text_); index != std::wstring::npos;
       index = folded.find(text_, index + 1)) {
    const bool is_prefix = index == 0 || folded[index - 1] == L':';
    if (is_prefix && index + text_.size() == folded.size()) return MatchRank::whole;
    rank = is_prefix ? MatchRank::prefix : rank.value_or(MatchRank::substring);
  }
  return rank;
}

std::vector<ObjectId> HistoryReader::search_keys(const std::string& text) const {
  const TextMatcher matcher(text);
  // Otherwise "count" would match every account.
  const std::size_t skipped_count =
      text.starts_with(account_key_prefix) ? 0 : account_key_prefix.size();
  Database database = open_for_reading(database_file_);
  std::vector<std::pair<MatchRank, ObjectId>> matches;
  for (Statement rows = database.prepare("SELECT object, key FROM keys ORDER BY key");
       rows.step();) {
    std::string key = rows.get_bytes(1);
    if (key.starts_with(account_key_prefix)) key.erase(0, skipped_count);
    if (const auto rank = matcher.match_name(key)) {
      matches.emplace_back(*rank, rows.get_integer<ObjectId>(0));
    }
  }
  std::ranges::stable_sort(matches, {}, [](const auto& match) { return match.first; });
  std::vector<ObjectId> ids;
  ids.reserve(matches.size());
  for (const auto& [rank, id] : matches) ids.push_back(id);
  return ids;
}

}  // namespace nimbara::history
