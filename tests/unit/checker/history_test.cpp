// The recorder, the packed formats, and the checker's movement decoder.
#include <gmock/gmock.h>
#include <google/protobuf/util/delimited_message_util.h>

#include <fstream>
#include <random>

#include "protocol/codec/movement.h"
#include "tests/support/temporary_directory.h"
#include "tests/unit/checker/example_run.h"
#include "tools/checker/evidence/movement_decoder.h"
#include "tools/history/client_recorder.h"

namespace nimbara::bench {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

std::mt19937_64 make_generator() { return std::mt19937_64(1); }

TEST(ClientRecorderTest, PermitsEqualTickOnlyForUnchangedEntry) {
  const auto count_violations = [](const std::function<void(ClientRecorder&)>& interrupt_view,
                                   const ObservedState& second_state) {
    ClientRecorder recorder({});
    recorder.record_view_update({npc_id, Tick{5}});
    interrupt_view(recorder);
    recorder.record_view_update(second_state);
    return std::move(recorder).take_history().tick_order_violation_count;
  };
  const auto keep_view = [](ClientRecorder& /*recorder*/) {};
  const auto reset_view = [](ClientRecorder& recorder) { recorder.record_view_reset(); };
  const auto remove_npc = [](ClientRecorder& recorder) { recorder.record_view_removal(npc_id); };
  EXPECT_EQ(count_violations(keep_view, {npc_id, Tick{6}}), 0);
  EXPECT_EQ(count_violations(keep_view, {npc_id, Tick{5}}), 1);
  EXPECT_EQ(count_violations(reset_view, {npc_id, Tick{5}}), 0);
  EXPECT_EQ(count_violations(remove_npc, {npc_id, Tick{5}}), 0);
  EXPECT_EQ(count_violations(remove_npc, {npc_id, Tick{4}}), 1);
  EXPECT_EQ(count_violations(reset_view, {.id = npc_id, .tick = Tick{5}, .position = {1}}), 1);
}

TEST(ViewLogTest, RestoresUpdatesAcrossChunks) {
  std::mt19937_64 generator = make_generator();
  const auto draw_coordinate = [&] { return static_cast<std::int32_t>(generator()); };
  std::vector<ObservedState> states(1000);
  ViewLogWriter writer;
  for (ObservedState& state : states) {
    state = {ObjectId{generator() % 20},
             Tick{generator()},
             InstanceId(generator() % 2),
             {draw_coordinate(), draw_coordinate(), 0},
             generator() % 2,
             generator() % 2};
    writer.write_update(state);
  }
  const std::vector<std::string> chunks = std::move(writer).take_chunks();
  ASSERT_GT(chunks.size(), 1);
  std::vector<ObservedState> restored_states;
  ViewLogReader reader(chunks);
  while (const auto event = reader.read_event()) restored_states.push_back(*event->state);
  EXPECT_EQ(restored_states, states);
}

TEST(MovementDecoderTest, ReadsProductionEncoding) {
  std::mt19937_64 generator = make_generator();
  const auto draw_change = [&] { return static_cast<std::int32_t>(generator() % 2 * generator()); };
  std::vector<MovementRow> rows(501);
  std::uint64_t id = 0;
  for (MovementRow& row : rows) {
    id += 1 + generator() % 1000;
    row = {ObjectId{id}, Epoch{1 + generator() % 2}, {draw_change(), draw_change(), draw_change()}};
    if (generator() % 2 == 0) row.heading = generator();
    row.move_sequence_increase = generator() % 2;
  }
  const std::string bytes = encode_movement(rows);
  std::vector<DecodedRow> decoded_rows;
  ASSERT_TRUE(append_slice_rows(bytes, decoded_rows));
  std::vector<MovementRow> restored_rows;
  restored_rows.reserve(decoded_rows.size());
  for (const DecodedRow& row : decoded_rows) {
    restored_rows.push_back(
        {row.id, row.epoch, row.velocity_change, row.heading, row.move_sequence_increase});
  }
  EXPECT_EQ(restored_rows, rows);
  EXPECT_FALSE(append_slice_rows(bytes + '\0', decoded_rows));
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    ASSERT_FALSE(append_slice_rows(std::string_view(bytes).substr(0, size), decoded_rows)) << size;
  }
}

TEST(HistoryFileTest, GivesSameReportAfterLoad) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "history.bin";
  ExampleRun run = make_example_run();
  const std::string expected_report = format_json(run.check_all());
  save_history(run.history, path);
  run.history = load_history(path);
  EXPECT_EQ(format_json(run.check_all()), expected_report);

  std::filesystem::resize_file(path, std::filesystem::file_size(path) - 1);
  EXPECT_THAT([&] { return load_history(path); },
              ThrowsMessage<std::runtime_error>(HasSubstr("history.bin: it is truncated")));
}

TEST(HistoryFileTest, ConvertsTimesOfRemoteClients) {
  ExampleRun run = make_example_run();
  const std::string expected_report = format_json(run.check_all());
  History other_machine;
  other_machine.harness.clock_samples = run.history.harness.clock_samples;
  other_machine.harness.clock_samples[0].time += 7h;
  append_remote_clients(other_machine, run.history);
  EXPECT_EQ(other_machine.clients[0].moves[0].send_time,
            run.history.clients[0].moves[0].send_time + 7h);

  run.history.clients.clear();
  append_remote_clients(run.history, other_machine);
  EXPECT_EQ(format_json(run.check_all()), expected_report);
}

TEST(DumpFileTest, ReadsEntriesAndRefusesTruncatedOne) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "dump.bin";
  const ExampleRun run = make_example_run();
  {
    std::ofstream file(path, std::ios::binary);
    for (const proto::DumpEntry& entry : run.log) {
      google::protobuf::util::SerializeDelimitedToOstream(entry, &file);
    }
  }
  const auto check_file = [&] { return check_safety(run.history, {open_dump_file(path)}, true); };
  EXPECT_EQ(check_file().verdict, RunVerdict::pass);
  std::filesystem::resize_file(path, std::filesystem::file_size(path) - 1);
  EXPECT_THAT(check_file, ThrowsMessage<std::runtime_error>(HasSubstr("truncated entry")));
}

}  // namespace
}  // namespace nimbara::bench
