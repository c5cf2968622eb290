// Matches what a staff member types against account names, keys and names.
#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace nimbara::history {

// Best first.
enum class MatchRank : std::uint8_t { whole, prefix, substring };

// Ignores letter case, also beyond ASCII.
class TextMatcher {
 public:
  explicit TextMatcher(std::string_view text);

  // The part after a colon ranks like the whole, so "bob" is a whole match of "guest:bob".
  [[nodiscard]] std::optional<MatchRank> match_name(std::string_view name) const;

 private:
  std::wstring text_;
};

}  // namespace nimbara::history
