// The history's settings, times and durations as operators write them.
#include "operations/history/service/configuration.h"

#include <gmock/gmock.h>

#include <fstream>

#include "operations/history/database/time_text.h"
#include "tests/support/error_matchers.h"
#include "tests/support/temporary_directory.h"

namespace nimbara::history {
namespace {

class ConfigurationTest : public testing::Test {
 protected:
  Configuration load_text(const std::string& text) {
    std::ofstream(directory.get_path() / "secret") << "\xEF\xBB\xBF"
                                                   << "0123456789abcdef\r\n";
    std::ofstream(directory.get_path() / "short") << "0123\n";
    std::ofstream(directory.get_path() / "utf16") << "\xFF\xFE" << std::string(32, '\x04');
    std::ofstream(directory.get_path() / "cluster.toml") << text;
    return load_configuration(directory.get_path() / "cluster.toml");
  }

  TemporaryDirectory directory;
  const std::string webhook =
      "[[webhooks]]\nname = 'café'\nurl = 'http://127.0.0.1:1/'\nsecret_file = 'secret'\n"
      "events = ['chat']\n";
};

TEST_F(ConfigurationTest, ReadsAFileWithAByteOrderMarkAndCrlf) {
  const Configuration configuration = load_text(
      "\xEF\xBB\xBFshard_count = 1\r\n\r\n[history]\r\nmovement_duration = '1.5H'\r\n"
      "movement_size = '500 MB'\r\n" +
      webhook);
  EXPECT_EQ(configuration.retention.movement_duration, 90min);
  EXPECT_EQ(configuration.retention.movement_byte_count, 500'000'000);
  EXPECT_FALSE(configuration.webhooks.at(0).includes_private_text);
  EXPECT_EQ(configuration.webhooks.at(0).secret, "0123456789abcdef");
}

TEST_F(ConfigurationTest, DiscordHostSelectsItsFormatAndNeedsNoSecret) {
  const auto load_format = [&](const std::string& fields) {
    return load_text("[[webhooks]]\nname = 'a'\nevents = ['chat']\n" + fields)
        .webhooks.at(0)
        .format;
  };

  EXPECT_EQ(load_format("url = 'https://discord.com/api/webhooks/1/a'"), WebhookFormat::discord);
  EXPECT_EQ(load_format("url = 'https://canary.DiscordApp.com/'"), WebhookFormat::discord);
  EXPECT_EQ(load_format("url = 'https://notdiscord.com/'\nsecret_file = 'secret'"),
            WebhookFormat::json);
  EXPECT_EQ(load_format("url = 'http://127.0.0.1:1/'\nformat = 'discord'"), WebhookFormat::discord);
  EXPECT_THAT([&] { load_format("format = 'xml'"); },
              throws_error_containing("webhooks.format: expected"));
}

TEST_F(ConfigurationTest, NamesTheLineAndTheCause) {
  for (const auto& [text, cause] : std::vector<std::pair<std::string, std::string>>{
           {"[history]\nsize = '1GB'", "line 2: history.size: unknown key"},
           {"[history]\nmovement_size = 'large'", "line 2: history.movement_size: expected a size"},
           {"[history]\nmovement_duration = '7'", "is not a duration"},
           {"[webhooks]\nname = 'a'", "each as [[webhooks]]"},
           {"[[webhooks]]\nname = 'a'", "needs name, url, secret_file and events"},
           {"[[webhooks]]\nurl = 'ftp://127.0.0.1/'", "line 2: webhooks.url: expected a URL"},
           {"[[webhooks]]\nsecret_file = 'short'", "has 4 bytes; expected at least 16"},
           {"[[webhooks]]\nsecret_file = 'utf16'", "UTF-16 text; save it as UTF-8"},
           {"[[webhooks]]\nsecret_file = 'absent'", "absent"},
           {webhook + webhook, "line 6: two webhooks have the name"}}) {
    EXPECT_THAT([&] { load_text(text); }, throws_error_containing(cause));
  }
}

TEST(TimeTextTest, RefusesOnlyTheAmbiguousUpperCaseUnit) {
  const auto names_both_units =
      testing::ThrowsMessage<std::invalid_argument>(testing::HasSubstr("minutes or months"));
  for (const char* text : {"1M", "1.5 M"}) {
    EXPECT_THAT([&] { return parse_duration(text); }, names_both_units);
    EXPECT_THAT([&] { return parse_time(text, {}); }, names_both_units);
  }
  EXPECT_EQ(parse_duration("1m"), 1min);
  EXPECT_EQ(parse_duration("2D"), 48h);
}

TEST(TimeTextTest, AcceptsATimeWithItsZoneOrAnAge) {
  const WallTime now{1'800'000'000s};
  EXPECT_EQ(format_time(parse_time("2027-01-07 22:30+01:00", now)), "2027-01-07T21:30:00.000Z");
  EXPECT_EQ(format_time(parse_time("2027-01-07t21:30:05.25z", now)), "2027-01-07T21:30:05.250Z");
  EXPECT_EQ(parse_time("15m", now), to_time_us(now - 15min));
  for (const char* text : {"2027-01-07T21:30", "2027-02-30T00:00Z", "yesterday", "-5m", ""}) {
    EXPECT_THROW(std::ignore = parse_time(text, now), std::invalid_argument) << text;
  }
}

}  // namespace
}  // namespace nimbara::history
