#include "tools/harness/process_timings.h"

#include <gmock/gmock.h>

#include <fstream>

#include "tests/support/error_matchers.h"
#include "tests/support/temporary_directory.h"

namespace nimbara::bench {
namespace {

// The wall clock is 5 s ahead of the monotonic one, on which the load lasts from 1 s to 2 s.
MetricValues measure_process(const std::string& text) {
  const History history{
      .harness = {.load_start_time = Instant{1s},
                  .load_end_time = Instant{2s},
                  .clock_samples = {{Instant{1s}, 6'000'000}}},
      .clients = {{.character = ObjectId{7},
                   .moves = {{.sequence = 9, .send_time = Instant{1'100ms}}},
                   .actions = {{.sequence = 9, .send_time = Instant{1'200ms}}},
                   .frame_timings = {{.time = Instant{1'304ms}, .message_fingerprint = 16},
                                     {.time = Instant{1'900ms}, .message_fingerprint = 32}}}}};
  const TemporaryDirectory directory;
  const std::filesystem::path file = directory.get_path() / "process-0.timing";
  std::ofstream(file) << text;
  Report report;
  add_process_timings(history, {file}, report);
  return report.processes.at("process-0");
}

TEST(ProcessTimingsTest, MeasuresFirstReceiptOfEachInputAndUnambiguousMessages) {
  const MetricValues values = measure_process(
      "move 6130000 7 9\nmove 6500000 7 9\naction 6202000 7 9\naction 6900000 8 9\n"
      "message 6300000 16 0\nmessage 6400000 32 0\nmessage 6800000 32 0\n");
  EXPECT_EQ(values.at("client_to_node_move_p99_ms"), 30);
  EXPECT_EQ(values.at("client_to_node_action_p99_ms"), 2);
  EXPECT_EQ(values.at("gateway_to_client_p99_ms"), 4);
}

TEST(ProcessTimingsTest, IgnoresSetupAndLinesThatAKillTruncated) {
  const MetricValues values = measure_process(
      "#\ntimer 5900000 90000 0\nsteal 5900000 50 50\ntimer 6100000 1000 0\nsteal 6100000 9 1#\n"
      "timer 6200000 3000 0\nsteal 6300000 5 100\nsteal 6400000 9 1");
  EXPECT_EQ(values.at("timer_lateness_p50_ms"), 1);
  EXPECT_EQ(values.at("timer_lateness_p99_ms"), 3);
  EXPECT_EQ(values.at("steal_percent"), 5);
}

TEST(ProcessTimingsTest, CorrectsAServerClockThatIsAhead) {
  const MetricValues values = measure_process("clock 5010000 5000000 500\nmessage 6310000 16 0\n");
  EXPECT_EQ(values.at("gateway_to_client_p99_ms"), 4);
  EXPECT_EQ(values.at("clock_error_ms"), 0.5);
}

TEST(ProcessTimingsTest, NamesMalformedLine) {
  EXPECT_THAT([] { measure_process("#\nsome text\n"); },
              throws_error_containing("process-0.timing: line 2: expected a type"));
}

}  // namespace
}  // namespace nimbara::bench
