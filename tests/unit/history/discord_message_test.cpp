#include "operations/history/database/discord_message.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace nimbara::history {
namespace {

using nlohmann::json;

Entry make_chat_entry(const std::string& text) {
  return {.sequence = 7,
          .name = "chat",
          .actor = {ObjectId{1}, "account:ada"},
          .payload = json{{"text", text}}.dump()};
}

std::string get_content(const DiscordMessage& message) {
  return json::parse(message.body).at("content");
}

std::size_t count_utf16_units(std::string_view text) {
  std::size_t unit_count = 0;
  for (const unsigned char byte : text) {
    if (byte < 0x80 || byte >= 0xC0) unit_count += byte >= 0xF0 ? 2 : 1;
  }
  return unit_count;
}

TEST(DiscordMessageTest, FormatsOneLinePerEntry) {
  const std::vector entries{make_chat_entry("hello"),
                            Entry{.sequence = 8,
                                  .name = "transfer.cash",
                                  .source_root = {ObjectId{1}, "account:ada"},
                                  .destination_root = {ObjectId{2}},
                                  .balance = 50}};

  EXPECT_EQ(get_content(format_discord_message(entries)),
            "```\n"
            "1970-01-01T00:00:00.000Z #7 chat actor=\"account:ada\" {\"text\":\"hello\"}\n"
            "1970-01-01T00:00:00.000Z #8 transfer.cash from=\"account:ada\" to=2 cash=50\n"
            "```");
}

TEST(DiscordMessageTest, PlayerTextCannotMentionOrLeaveItsLine) {
  const std::string text = "```\n@everyone <@1>";
  Entry entry = make_chat_entry(text);
  entry.name = entry.actor.key = entry.item_name = text;

  const DiscordMessage message = format_discord_message({&entry, 1});

  EXPECT_EQ(json::parse(message.body).at("allowed_mentions"), json::parse(R"({"parse": []})"));
  EXPECT_EQ(std::ranges::count(get_content(message), '`'), 6);
  EXPECT_EQ(std::ranges::count(get_content(message), '\n'), 2);
}

TEST(DiscordMessageTest, EscapedTextHasNoLinkAndTheSameValue) {
  const std::string text = R"(\" https://bad.example/gift \)";
  const Entry entry = make_chat_entry(text);

  const std::string content =
      get_content(format_discord_message({&entry, 1}, DiscordText::escaped_links));

  const std::string payload =
      content.substr(content.find('{'), content.rfind('}') - content.find('{') + 1);
  EXPECT_EQ(payload.find_first_of("./"), std::string::npos);
  EXPECT_EQ(json::parse(payload).at("text"), text);
}

TEST(DiscordMessageTest, WarningOfAGapLeavesRoomForAnEntry) {
  const Entry entry = make_chat_entry(std::string(3'000, 'a'));

  const DiscordMessage message =
      format_discord_message({&entry, 1}, DiscordText::plain, /*has_gap=*/true);

  EXPECT_EQ(message.entry_count, 1U);
  EXPECT_LE(count_utf16_units(get_content(message)), 2'000U);
  EXPECT_THAT(get_content(message), testing::StartsWith("```\nWARNING"));
}

TEST(DiscordMessageTest, ContentStaysWithinTheLimitForEveryTextLength) {
  for (const char* character : {"a", "я", "😀", "`"}) {
    for (std::string text : {"", "a"}) {
      while (count_utf16_units(text) < 2'100) {
        text += character;
        const DiscordMessage message =
            format_discord_message(std::vector(3, make_chat_entry(text)));
        const std::string content = get_content(message);

        ASSERT_LE(count_utf16_units(content), 2'000U);
        ASSERT_GE(message.entry_count, 1U);
        ASSERT_EQ(std::ranges::count(content, '\n'), message.entry_count + 1);
        ASSERT_THAT(content,
                    testing::AnyOf(testing::EndsWith("\"}\n```"), testing::EndsWith("…\n```")));
      }
    }
  }
}

}  // namespace
}  // namespace nimbara::history
