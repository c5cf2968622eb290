#include "operations/history/database/discord_message.h"

#include <fmt/core.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <boost/locale/encoding_utf.hpp>
#include <nlohmann/json.hpp>

#include "operations/history/database/time_text.h"

namespace nimbara::history {
namespace {

using boost::locale::conv::utf_to_utf;
using nlohmann::json;

// In a code block, Discord renders no Markdown, link or mention.
constexpr std::u16string_view block_start = u"```\n";
constexpr std::u16string_view block_end = u"```";
// In UTF-16 code units, line breaks included.
constexpr std::size_t max_block_length = 2'000 - block_start.size() - block_end.size();
constexpr std::u16string_view gap_line = u"WARNING: the history has lost entries here.\n";
constexpr int suppress_embeds_flag = 4;

// Escapes only inside the strings, so numbers stay readable.
std::string escape_links(std::string_view json_text) {
  std::string text;
  bool is_in_string = false;
  bool is_escaped = false;
  for (const char character : json_text) {
    if (character == '"' && !is_escaped) is_in_string = !is_in_string;
    is_escaped = character == '\\' && !is_escaped;
    if (is_in_string && (character == '.' || character == '/')) {
      text += fmt::format("\\u{:04x}", int{character});
    } else {
      text += character;
    }
  }
  return text;
}

std::string describe_details(const Entry& entry) {
  std::string text;
  const auto append_field = [&](std::string_view name, const json& value) {
    text += fmt::format(" {}={}", name, format_json(value));
  };
  for (const auto& [name, party] :
       {std::pair{"actor", &entry.actor}, std::pair{"from", &entry.source_root},
        std::pair{"to", &entry.destination_root}}) {
    if (party->id == ObjectId{}) continue;
    append_field(name, party->key.empty() ? json(to_number(party->id)) : json(party->key));
  }
  if (!entry.item_name.empty()) append_field("item", entry.item_name);
  if (entry.quantity != 0) append_field("quantity", entry.quantity);
  if (entry.balance != 0) append_field("cash", entry.balance);
  if (!entry.payload.empty()) text += " " + format_json(json::parse(entry.payload));
  return text;
}

std::string describe_entry(const Entry& entry, DiscordText style) {
  const std::string header =
      fmt::format("{} #{} {}", format_time(entry.time_us), entry.sequence, entry.name);
  if (style == DiscordText::omitted) return header + " (Discord has refused the text)";
  const std::string details = describe_details(entry);
  return header + (style == DiscordText::escaped_links ? escape_links(details) : details);
}

// The result ends with its only line break, and has at most `max_length` code units.
std::u16string format_line(const Entry& entry, DiscordText style, std::size_t max_length) {
  std::string text = describe_entry(entry, style);
  std::ranges::replace(text, '\n', ' ');
  boost::replace_all(text, "`", "\\u0060");  // Backticks would end the code block.
  std::u16string line = utf_to_utf<char16_t>(text);
  if (line.size() < max_length) return line + u'\n';
  line.resize(max_length - 2);
  if (boost::locale::utf::utf_traits<char16_t>::is_first_surrogate(line.back())) line.pop_back();
  return line + u"…\n";
}

}  // namespace

DiscordMessage format_discord_message(std::span<const Entry> entries, DiscordText text,
                                      bool has_gap) {
  std::u16string block(has_gap ? gap_line : u"");
  const std::size_t max_line_length = max_block_length - block.size();
  std::size_t entry_count = 0;
  for (const Entry& entry : entries) {
    const std::u16string line = format_line(entry, text, max_line_length);
    if (block.size() + line.size() > max_block_length) break;
    block += line;
    ++entry_count;
  }
  block.insert(0, block_start).append(block_end);
  return {format_json({{"content", utf_to_utf<char>(block)},
                       {"allowed_mentions", {{"parse", json::array()}}},
                       {"flags", suppress_embeds_flag}}),
          entry_count};
}

}  // namespace nimbara::history
