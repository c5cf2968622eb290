// Formats history entries as the body of a request to a Discord webhook.
#pragma once

#include <span>

#include "operations/history/database/entry.h"

namespace nimbara::history {

struct DiscordMessage {
  std::string body;
  std::size_t entry_count = 0;  // At least 1.
};

// Formats the longest prefix of `entries` that fits into one message. `entries` is not empty.
[[nodiscard]] DiscordMessage format_discord_message(std::span<const Entry> entries);

}  // namespace nimbara::history
