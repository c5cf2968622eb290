#include "tools/harness/time_tables.h"

#include <gmock/gmock.h>

namespace nimbara::bench {
namespace {

using testing::DoubleEq;
using testing::ElementsAre;
using testing::Optional;

// The load lasts from 10 s to 12 s.
class TimeTablesTest : public testing::Test {
 protected:
  void add_line(const std::string& process, const std::string& type, Duration time,
                std::uint64_t first_number, std::uint64_t second_number = 0) {
    ASSERT_TRUE(tables_.add_line(process, {type, 0, first_number, second_number}, Instant{time}));
  }

  std::vector<std::optional<double>> get_row(const std::string& title, const std::string& name) {
    for (const Table& table : report_.tables) {
      for (const Table::Row& row : table.rows) {
        if (table.title.starts_with(title) && row.name == name) return row.values;
      }
    }
    return {};
  }

  TimeTables tables_{Instant{10s}, Instant{12s}};
  Report report_;
};

TEST_F(TimeTablesTest, StagesExcludeLoginsAndDrain) {
  add_line("replica-0", "stage:commit", 9s, 900'000);
  add_line("replica-0", "stage:commit", 10'500ms, 2'000);
  add_line("replica-0", "stage:commit", 11s, 4'000);
  add_line("replica-0", "stage:commit", 13s, 800'000);
  tables_.write_report(report_);
  EXPECT_THAT(get_row("Stages", "commit"), ElementsAre(2, 4, 4, 4));
  EXPECT_EQ(report_.metrics.at("server_stage_commit_p99_ms"), 4);
}

TEST_F(TimeTablesTest, GatewayCompletesSlotWithItsLastThread) {
  add_line("simulation-0", "stage:node_step", 10'103ms, 3'000, 7);
  add_line("gateway-0", "stage:frame_round", 10'140ms, 1'000, 7);
  add_line("gateway-0", "stage:frame_round", 10'110ms, 1'000, 7);
  add_line("gateway-1", "stage:frame_round", 10'120ms, 1'000, 7);
  add_line("gateway-2", "stage:frame_round", 10'115ms, 1'000, 7);
  tables_.write_report(report_);
  EXPECT_THAT(get_row("Completion", "gateways_sent"), ElementsAre(20, 40, 40, 20, 40, 40));
  EXPECT_EQ(report_.processes.at("gateway-0").at("last_percent"), 100);
  EXPECT_FALSE(report_.processes.at("gateway-1").contains("last_percent"));
}

TEST_F(TimeTablesTest, SeparatesLeadersFromFollowers) {
  add_line("replica-0", "stage:commit", 11s, 1'000);
  add_line("replica-0", "count:user_us", 11s, 1'000'000);
  add_line("replica-0", "count:thread:relay:12", 11s, 400'000);
  add_line("replica-0", "received:gateway:inputs", 11s, 600, 8'000);
  for (const std::string name : {"replica-1", "replica-2"}) {
    add_line(name, "count:user_us", 9s, 1'000'000);
    add_line(name, "count:user_us", 11s, 200'000);
  }
  tables_.write_report(report_);
  EXPECT_THAT(get_row("Roles", "leader").at(0), Optional(DoubleEq(0.5)));
  EXPECT_THAT(get_row("Roles", "follower").at(0), Optional(DoubleEq(0.2)));
  EXPECT_THAT(get_row("Threads", "leader relay"), ElementsAre(1, 0.2, 0.2));
  EXPECT_THAT(get_row("Messages", "leader from gateway:inputs"), ElementsAre(300, 4));
}

TEST_F(TimeTablesTest, StallNamesOnlyAStageThatOverlapsIt) {
  add_line("replica-1", "stage:disk_write", 10'850ms, 300'000);
  add_line("gateway-0", "timer", 10'600ms, 20'000);
  add_line("gateway-0", "timer", 11'600ms, 20'000);
  report_.longest_stalls = {{.start_s = 0.5, .duration_ms = 400},
                            {.start_s = 1.5, .duration_ms = 200}};
  tables_.write_report(report_);
  EXPECT_EQ(report_.longest_stalls[0].cause, "disk_write of replica-1 took 300 ms");
  EXPECT_EQ(report_.longest_stalls[1].cause, "no stage of a server covers a quarter of it");
}

}  // namespace
}  // namespace nimbara::bench
