#include "log/directory/user_rules.h"

#include <gmock/gmock.h>

#include "tests/unit/authority/authority_fixture.h"

namespace nimbara::shard {
namespace {

using testing::HasSubstr;

class UserRulesTest : public testing::Test {
 protected:
  proto::ResultCode apply_command(const std::string& command, std::uint64_t target = 1) {
    return apply_user_command(row_, parse_text<proto::StaffCommand>(command), ObjectId{target},
                              parse_text<proto::PlayerLimits>("max_character_count: 2"),
                              /*now_us=*/0);
  }

  // `reports` are those of the characters 1, 2 and so on, none of which is in a row.
  static proto::UserRow migrate_user(const std::vector<std::string>& reports) {
    AccountState account;
    CharacterReports entries;
    for (const std::string& report : reports) {
      const ObjectId id{entries.size() + 1};
      (entries[id] = parse_text<proto::CharacterReport::Entry>(report))
          .set_character(to_number(id));
      account.characters.push_back(id);
      account.numbers.push_back(entries.size());
    }
    return complete_row(account, entries, /*now_us=*/50);
  }

  proto::UserRow row_ = parse_text<proto::UserRow>("id: 1 characters { id: 1 number: 1 }");
};

TEST_F(UserRulesTest, OnlyUnbanShortensABan) {
  for (const auto& [command, expected_expiry_us] :
       {std::pair{"ban { expiry_wall_time_us: 99 }", 99},
        {"ban { expiry_wall_time_us: 3 }", 99},
        {"ban { expiry_wall_time_us: 200 }", 200},
        {"unban {}", 0},
        {"ban { expiry_wall_time_us: 3 }", 3}}) {
    EXPECT_EQ(apply_command(command), proto::RESULT_OK);
    EXPECT_EQ(row_.access().ban_expiry_wall_time_us(), expected_expiry_us) << command;
  }
}

TEST_F(UserRulesTest, RelayedCommandActsAsIfItPrecededAnyDirectOnes) {
  const std::array texts{"ban { expiry_wall_time_us: 5 } reason: 'short'",
                         "ban { expiry_wall_time_us: 50 } reason: 'long'", "unban {}",
                         "allowlist { is_enabled: true }", "allowlist {}"};
  const auto get_command = [&](std::size_t& digits) {
    return parse_text<proto::StaffCommand>(
        texts[std::exchange(digits, digits / texts.size()) % texts.size()]);
  };
  // Each number is an earlier command, the relayed one, and three direct ones.
  for (std::size_t number = 0; number < 3'125; ++number) {
    std::size_t digits = number;
    proto::UserRow row = row_;
    apply_access_command(get_command(digits), *row.mutable_access());
    proto::Access expected = row.access();
    const proto::StaffCommand relayed = get_command(digits);
    apply_access_command(relayed, expected);
    for (int count = 0; count < 3; ++count) {
      const proto::StaffCommand command = get_command(digits);
      apply_access_command(command, expected);
      ASSERT_EQ(apply_user_command(row, command, ObjectId{1}, {}, /*now_us=*/0), proto::RESULT_OK);
    }

    ASSERT_EQ(apply_user_command(row, relayed, ObjectId{1}, {}, /*now_us=*/0, /*is_relayed=*/true),
              proto::RESULT_OK);

    ASSERT_EQ(row.access().ShortDebugString(), expected.ShortDebugString()) << number;
  }
}

TEST_F(UserRulesTest, AccountRecordsItsRemovalFromTheAllowlist) {
  EXPECT_EQ(apply_command("allowlist {}"), proto::RESULT_OK);
  EXPECT_TRUE(row_.access().is_removed_from_allowlist());
  EXPECT_EQ(apply_command("allowlist { is_enabled: true }"), proto::RESULT_OK);
  EXPECT_EQ(apply_command("ban { expiry_wall_time_us: 99 }"), proto::RESULT_OK);
  EXPECT_EQ(apply_command("unban {}"), proto::RESULT_OK);
  EXPECT_EQ(row_.access().ShortDebugString(), "is_allowlisted: true");
}

TEST_F(UserRulesTest, UndeleteKeepsTheCharacterLimit) {
  row_.MergeFrom(parse_text<proto::UserRow>(R"(characters { id: 2 deletion_wall_time_us: 1 }
                                               characters { id: 3 deletion_wall_time_us: 1 })"));

  EXPECT_EQ(apply_command("undelete {}", 2), proto::RESULT_OK);
  EXPECT_EQ(apply_command("undelete {}", 2), proto::RESULT_OK);
  EXPECT_EQ(apply_command("undelete {}", 3), proto::RESULT_LIMIT_EXCEEDED);

  EXPECT_FALSE(is_deleted(row_.characters(1)));
  EXPECT_TRUE(is_deleted(row_.characters(2)));
}

TEST_F(UserRulesTest, MigratedUserHasTheAccessOfItsFirstCharacterAndEveryDeletion) {
  const proto::UserRow row =
      migrate_user({R"(access { ban_expiry_wall_time_us: 99 ban_reason: "spam" kick_reason: "rude" }
          user { other_characters: 2 deletion_wall_time_us: 7 })",
                    "access { is_allowlisted: true } user { first_character: 1 creation_id: 5 }"});

  EXPECT_EQ(row.access().ShortDebugString(), R"(ban_expiry_wall_time_us: 99 ban_reason: "spam")");
  EXPECT_EQ(find_default_character(row), ObjectId{2});
  EXPECT_EQ(row.characters(1).creation_id(), 5U);
  EXPECT_TRUE(needs_report(row, row.characters(1)));
  EXPECT_EQ(row.ban_version(), row.version()) << "the second character may be online";
  EXPECT_THAT(find_deletion_error(row, ObjectId{2}), HasSubstr("last character"));
}

// Release 0.5.0 let a service token take the unplayed first character of a player.
TEST_F(UserRulesTest, MigratedUserWithSeveralCharactersIsAPlayer) {
  row_ = migrate_user({"access { is_service: true } has_logged_in: true", "has_logged_in: true"});

  EXPECT_EQ(apply_command("ban { expiry_wall_time_us: 99 }"), proto::RESULT_OK);

  row_ = migrate_user({"access { is_service: true } has_logged_in: true"});
  EXPECT_EQ(apply_command("ban { expiry_wall_time_us: 99 }"), proto::RESULT_WRONG_KIND);
}

TEST_F(UserRulesTest, BanAwaitsOnlyTheOnlineCharactersOfItsOwnUser) {
  const proto::UserRow new_user = row_;
  ASSERT_EQ(apply_command("ban { expiry_wall_time_us: 99 }"), proto::RESULT_OK);
  auto ban = parse_text<proto::MessagePayload::Staff>("command { ban {} } target: 1");
  ban.set_row_version(row_.version());

  EXPECT_TRUE(delays_outcome(row_, row_.characters(0), ban, /*has_slot=*/true));
  EXPECT_FALSE(delays_outcome(row_, row_.characters(0), ban, /*has_slot=*/false));
  EXPECT_FALSE(delays_outcome(new_user, new_user.characters(0), ban, /*has_slot=*/true));
}

TEST_F(UserRulesTest, CopyFromALostRecordConfirmsNoLaterCommand) {
  ASSERT_EQ(apply_command("ban { expiry_wall_time_us: 99 }"), proto::RESULT_OK);

  apply_report(row_,
               parse_text<proto::CharacterReport::Entry>("character: 1 user { row_version: 8 }"),
               /*has_slot=*/false);

  EXPECT_EQ(row_.characters(0).saved_version(), 0U);
  EXPECT_GT(row_.version(), 8U);
}

}  // namespace
}  // namespace nimbara::shard
