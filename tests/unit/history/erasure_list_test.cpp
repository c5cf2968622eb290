#include "operations/history/service/erasure_list.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>

#include "authority/apply/authority.h"
#include "operations/history/service/history_writer.h"
#include "protocol/codec/rules_version.h"
#include "tests/support/temporary_directory.h"
#include "tests/support/world_definition.h"

namespace nimbara::history {
namespace {

const std::string first_line = "2027-01-07T22:30:05Z 17 00c0ffee";
const std::string second_line = "2027-01-08T10:00:00Z 18 134e433e";

ErasureList read_text(const std::string& text) {
  const TemporaryDirectory directory;
  const std::filesystem::path file = get_erasure_file(directory.get_path());
  std::ofstream(file, std::ios::binary) << text;
  return read_erasure_list(file);
}

TEST(ErasureListTest, ReadsEveryLineEndingAndByteOrderMark) {
  for (const char* separator : {"\n", "\r\n", "\r", " \r\n\r\n", "\n\xEF\xBB\xBF"}) {
    const ErasureList list =
        read_text(fmt::format("\xEF\xBB\xBF{}{}{}", first_line, separator, second_line));
    EXPECT_EQ(list.size(), 2U);
    EXPECT_TRUE(list.contains({ObjectId{17}, 0xc0ffee}));
    EXPECT_TRUE(list.contains({ObjectId{18}, 0x134e433e}));
  }
}

TEST(ErasureListTest, RefusesTwoEntriesOnOneLine) {
  EXPECT_THAT([] { return read_text("\r\n" + first_line + " " + second_line); },
              testing::ThrowsMessage<std::runtime_error>(
                  testing::HasSubstr("erasures.txt:2: expected one TIME ID CHECKSUM")));
}

TEST(ErasureListTest, RefusesATruncatedChecksumOrCity) {
  const std::string line = second_line + " 00060c6a2b3c4d5e";
  EXPECT_TRUE(read_text(line).contains({ObjectId{18}, 0x134e433e, 0x60c6a2b3c4d5e}));
  for (std::size_t size = 1; size < line.size(); ++size) {
    if (size == second_line.size() || size == second_line.size() + 1) continue;
    EXPECT_THROW(std::ignore = read_text(line.substr(0, size)), std::runtime_error) << size;
  }
}

TEST(ErasureListTest, WritesAPrivateFileWithTheCity) {
  namespace fs = std::filesystem;
  const TemporaryDirectory directory;
  const fs::path file = get_erasure_file(directory.get_path());
  const ErasureList list{{{ObjectId{17}, 1, 0}, 1'000}, {{ObjectId{17}, 1, 500}, 2'000}};
  for (int count = 0; count < 2; ++count) {
    extend_erasure_list(file, list);
    EXPECT_EQ(fs::status(file).permissions(), fs::perms::owner_read | fs::perms::owner_write);
    EXPECT_EQ(read_erasure_list(file), list);
    fs::permissions(file, fs::perms::others_read, fs::perm_options::add);
  }
}

TEST(ErasureListTest, SelectsTheErasuresOfOneCity) {
  const ErasureList list{{{ObjectId{1}, 0, 100}, 900},
                         {{ObjectId{2}, 0, 200}, 900},
                         {{ObjectId{3}, 0, 300}, 900},
                         {{ObjectId{4}, 0, 0}, 150},
                         {{ObjectId{5}, 0, 0}, 250}};
  const auto select_ids = [&](CityStart city) {
    std::vector<std::uint64_t> ids;
    for (const auto& [character, time_us] : select_city_erasures(list, city))
      ids.push_back(to_number(character.id));
    return ids;
  };
  EXPECT_THAT(select_ids({200, /*is_exact=*/true}), testing::ElementsAre(2, 5));
  EXPECT_THAT(select_ids({200, /*is_exact=*/false}), testing::ElementsAre(1, 2, 4, 5));
  EXPECT_THAT(select_ids({}), testing::ElementsAre(1, 2, 3, 4, 5));
}

TEST(ErasureListTest, CityKeepsItsStartAfterManyLeadersAndACheckpoint) {
  Authority authority;
  proto::Record creation;
  *creation.mutable_create_world()->mutable_definition() = make_world_definition(100);
  ASSERT_EQ(authority.apply(LogIndex{1}, creation).verdict, proto::VERDICT_ACCEPTED);
  proto::Record activation;
  activation.mutable_activate_rules()->set_version(newest_rules_version);
  ASSERT_EQ(authority.apply(LogIndex{2}, activation).verdict, proto::VERDICT_ACCEPTED);

  for (std::uint64_t index = 3; index < 3 * max_leader_start_count; ++index) {
    proto::Record record;
    record.set_is_leader_start(true);
    record.set_wall_time_us(static_cast<std::int64_t>(100 * index));
    record.mutable_move_cursor();
    std::ignore = authority.apply(LogIndex{index}, record);
    ASSERT_EQ(get_city_start(authority.get_metadata().leader_starts), (CityStart{300, true}))
        << index;
  }

  const Authority restored(authority.take_snapshot().to_packed_proto());
  EXPECT_EQ(get_city_start(restored.get_metadata().leader_starts), (CityStart{300, true}));
  EXPECT_EQ(restored.get_metadata().leader_starts.size(), max_leader_start_count);
}

// Release 0.5.0 has evicted the city's start. A key's time is 0 if the history starts with a gap.
TEST(ErasureListTest, OldCityWithManyLeadersAppliesNoEarlierWorldsLine) {
  std::map<LogIndex, std::int64_t> leader_starts;
  for (std::uint64_t index = 1; index <= max_leader_start_count; ++index)
    leader_starts[LogIndex{1'000 + index}] = static_cast<std::int64_t>(1'000'000 + index);
  const auto is_erased = [&](const std::string& key, std::int64_t key_time_us,
                             std::int64_t erasure_time_us) {
    const TemporaryDirectory directory;
    HistoryWriter writer(get_database_file(directory.get_path()));
    writer.apply_erasures({{make_erased_character(ObjectId{1}, "ada"), erasure_time_us}});
    writer.set_city_start(get_city_start(leader_starts));
    writer.add_key(ObjectId{1}, key, key_time_us);
    return writer.get_erasure_progress().erased_characters.contains(ObjectId{1});
  };

  EXPECT_FALSE(is_erased("account:ada", 0, 100'000));
  EXPECT_TRUE(is_erased("account:ada", 0, 2'000'000));
  EXPECT_TRUE(is_erased("account:ada", 50'000, 100'000));
  EXPECT_TRUE(is_erased("", 0, 100'000));
}

}  // namespace
}  // namespace nimbara::history
