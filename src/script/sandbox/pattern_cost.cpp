#include "script/sandbox/pattern_cost.h"

#include <algorithm>
#include <cctype>
#include <optional>
#include <vector>

namespace nimbara::script {
namespace {

constexpr std::size_t none = std::string_view::npos;
constexpr int max_recursion_depth = 200;  // Beyond it Lua reports "pattern too complex".

struct EndOfCount {};

bool is_in_class(unsigned char character, unsigned char name) {
  const auto test = [&](int result) { return (result != 0) != (std::isupper(name) != 0); };
  switch (std::tolower(name)) {
    case 'a':
      return test(std::isalpha(character));
    case 'c':
      return test(std::iscntrl(character));
    case 'd':
      return test(std::isdigit(character));
    case 'g':
      return test(std::isgraph(character));
    case 'l':
      return test(std::islower(character));
    case 'p':
      return test(std::ispunct(character));
    case 's':
      return test(std::isspace(character));
    case 'u':
      return test(std::isupper(character));
    case 'w':
      return test(std::isalnum(character));
    case 'x':
      return test(std::isxdigit(character));
    default:
      return name == character;
  }
}

// `set` is the text between the brackets.
bool is_in_set(unsigned char character, std::string_view set) {
  const bool is_negated = set.starts_with('^');
  for (std::size_t index = is_negated ? 1 : 0; index < set.size(); ++index) {
    const auto first = static_cast<unsigned char>(set[index]);
    bool is_member = first == character;
    if (first == '%') {
      is_member = is_in_class(character, ++index < set.size() ? set[index] : ']');
    } else if (index + 2 < set.size() && set[index + 1] == '-') {
      index += 2;
      is_member = first <= character && character <= static_cast<unsigned char>(set[index]);
    }
    if (is_member) return !is_negated;
  }
  return is_negated;
}

// Returns the character class at the start of `pattern`.
std::string_view read_class(std::string_view pattern) {
  std::size_t last = pattern[0] == '%' ? 1 : 0;
  if (pattern[0] == '[') {
    last = pattern.starts_with("[^") ? 2 : 1;
    do {
      last += last < pattern.size() && pattern[last] == '%' ? 2 : 1;
    } while (last < pattern.size() && pattern[last] != ']');
  }
  if (last >= pattern.size()) throw EndOfCount{};
  return pattern.substr(0, last + 1);
}

class StepCounter {
 public:
  StepCounter(std::string_view subject, std::int64_t max_step_count)
      : subject_(subject), max_step_count_(max_step_count) {}

  [[nodiscard]] std::int64_t get_step_count() const { return step_count_; }

  // Returns the end of a match at `position`, or `none`.
  std::size_t match(std::size_t position, std::string_view pattern, int depth) {
    if (depth > max_recursion_depth) throw EndOfCount{};
    while (position != none && !pattern.empty()) {
      add_steps(1);
      if (pattern[0] == '(' || pattern[0] == ')') return match_capture(position, pattern, depth);
      if (pattern == "$") return position == subject_.size() ? position : none;
      if (const std::optional<std::size_t> end = match_escape(position, pattern)) {
        position = *end;
        continue;
      }
      const std::string_view item = read_class(pattern);
      pattern.remove_prefix(item.size());
      const bool is_match = is_match_at(position, item);
      if (pattern.empty() || std::string_view("?*+-").find(pattern[0]) == none) {
        position = is_match ? position + 1 : none;
        continue;
      }
      const char quantifier = pattern[0];
      pattern.remove_prefix(1);
      if (!is_match && quantifier == '+') return none;
      if (!is_match) continue;
      if (quantifier != '?') return match_repetition(position, item, quantifier, pattern, depth);
      if (const std::size_t end = match(position + 1, pattern, depth + 1); end != none) return end;
    }
    return position;
  }

  void add_steps(std::size_t count) {
    step_count_ += static_cast<std::int64_t>(count);
    if (step_count_ > max_step_count_) throw EndOfCount{};
  }

 private:
  struct Capture {
    std::size_t start = 0;
    std::size_t end = none;
    bool is_position = false;
  };

  bool is_match_at(std::size_t position, std::string_view item) {
    add_steps(item.size());
    if (position >= subject_.size()) return false;
    const auto character = static_cast<unsigned char>(subject_[position]);
    if (item[0] == '[') return is_in_set(character, item.substr(1, item.size() - 2));
    if (item[0] == '%') return is_in_class(character, item[1]);
    return item[0] == '.' || item[0] == subject_[position];
  }

  std::size_t match_repetition(std::size_t position, std::string_view item, char quantifier,
                               std::string_view rest, int depth) {
    if (quantifier == '-') {
      for (;; ++position) {
        if (const std::size_t end = match(position, rest, depth + 1); end != none) return end;
        if (!is_match_at(position, item)) return none;
      }
    }
    std::size_t last = position;
    while (is_match_at(last, item)) ++last;
    for (const std::size_t first = quantifier == '+' ? position + 1 : position;; --last) {
      const std::size_t end = match(last, rest, depth + 1);
      if (end != none || last == first) return end;
    }
  }

  std::size_t match_capture(std::size_t position, std::string_view pattern, int depth) {
    if (pattern[0] == '(') {
      const bool is_position = pattern.starts_with("()");
      captures_.push_back({position, is_position ? position : none, is_position});
      const std::size_t end = match(position, pattern.substr(is_position ? 2 : 1), depth + 1);
      captures_.pop_back();
      return end;
    }
    std::size_t index = captures_.size();
    do {
      if (index-- == 0) throw EndOfCount{};
    } while (captures_[index].end != none);
    captures_[index].end = position;
    const std::size_t end = match(position, pattern.substr(1), depth + 1);
    captures_[index].end = none;
    return end;
  }

  // Consumes %b, %f or a back reference. Returns nothing if `pattern` starts with anything else.
  std::optional<std::size_t> match_escape(std::size_t position, std::string_view& pattern) {
    if (pattern.size() < 2 || pattern[0] != '%') return std::nullopt;
    const std::string_view item = pattern;
    if (item[1] == 'b') {
      if (item.size() < 4) throw EndOfCount{};
      pattern.remove_prefix(4);
      return match_balanced(position, item[2], item[3]);
    }
    if (item[1] == 'f') {
      if (!item.starts_with("%f[")) throw EndOfCount{};
      const std::size_t size = read_class(item.substr(2)).size();
      pattern.remove_prefix(2 + size);
      add_steps(size);
      const auto is_member = [&](std::size_t index) {
        return is_in_set(index < subject_.size() ? subject_[index] : 0, item.substr(3, size - 2));
      };
      return !is_member(position - 1) && is_member(position) ? position : none;
    }
    if (item[1] < '0' || item[1] > '9') return std::nullopt;
    pattern.remove_prefix(2);
    const auto index = static_cast<std::size_t>(item[1] - '1');
    if (index >= captures_.size() || captures_[index].end == none) throw EndOfCount{};
    const auto [start, end, is_position] = captures_[index];
    add_steps(end - start);
    const bool is_match =
        !is_position && subject_.substr(position).starts_with(subject_.substr(start, end - start));
    return is_match ? position + end - start : none;
  }

  std::size_t match_balanced(std::size_t position, char opener, char closer) {
    if (position >= subject_.size() || subject_[position] != opener) return none;
    for (int open_count = 1; ++position < subject_.size();) {
      add_steps(1);
      if (subject_[position] == closer) {
        if (--open_count == 0) return position + 1;
      } else if (subject_[position] == opener) {
        ++open_count;
      }
    }
    return none;
  }

  std::string_view subject_;
  std::int64_t max_step_count_;
  std::int64_t step_count_ = 0;
  std::vector<Capture> captures_;
};

}  // namespace

std::int64_t count_pattern_steps(std::string_view subject, std::size_t start,
                                 std::string_view pattern, bool is_anchored, PatternSearch search,
                                 std::int64_t max_step_count) {
  StepCounter counter(subject, max_step_count);
  try {
    for (std::size_t position = start, last_end = none; position <= subject.size();) {
      counter.add_steps(1);
      const std::size_t end = counter.match(position, pattern, 0);
      if (is_anchored || (end != none && search == PatternSearch::first_match)) break;
      const bool is_new_match = end != none && end != last_end;
      position = is_new_match ? end : position + 1;
      if (is_new_match) last_end = end;
    }
  } catch (const EndOfCount&) {
    return counter.get_step_count();
  }
  return counter.get_step_count();
}

}  // namespace nimbara::script
