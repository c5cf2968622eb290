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
constexpr int suppress_embeds_flag = 4;

std::string describe_entry(const Entry& entry) {
  std::string text =
      fmt::format("{} #{} {}", format_time(entry.time_us), entry.sequence, entry.name);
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

// The result ends with its only line break, and has at most max_block_length code units.
std::u16string format_line(const Entry& entry) {
  std::string text = describe_entry(entry);
  std::ranges::replace(text, '\n', ' ');
  boost::replace_all(text, "`", "\\u0060");  // Backticks would end the code block.
  std::u16string line = utf_to_utf<char16_t>(text);
  if (line.size() < max_block_length) return line + u'\n';
  line.resize(max_block_length - 2);
  if (boost::locale::utf::utf_traits<char16_t>::is_first_surrogate(line.back())) line.pop_back();
  return line + u"…\n";
}

}  // namespace

DiscordMessage format_discord_message(std::span<const Entry> entries) {
  std::u16string block;
  std::size_t entry_count = 0;
  for (const Entry& entry : entries) {
    const std::u16string line = format_line(entry);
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
