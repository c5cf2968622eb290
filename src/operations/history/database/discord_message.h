// Formats history entries as the body of a request to a Discord webhook.
#pragma once

#include <span>

#include "operations/history/database/entry.h"

namespace nimbara::history {

struct DiscordMessage {
  std::string body;
  std::size_t entry_count = 0;  // At least 1, unless there is none.
};

enum class DiscordText : std::uint8_t {
  plain,
  escaped_links,  // Dots and slashes in strings are JSON escapes, so no filter finds a link.
  omitted         // A line has only its time, sequence and name.
};

// Formats the longest prefix of `entries` that fits into one message. With `has_gap`, a warning
// precedes them; otherwise `entries` is not empty.
[[nodiscard]] DiscordMessage format_discord_message(std::span<const Entry> entries,
                                                    DiscordText text = DiscordText::plain,
                                                    bool has_gap = false);

}  // namespace nimbara::history
