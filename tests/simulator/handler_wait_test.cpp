// Limits on how long handlers that wait for objects or pages delay other work.
#include <fmt/format.h>

#include "tests/simulator/edited_city.h"

namespace nimbara {
namespace {

// The on_create of each placement uses its two neighbours in a ring, which are in other districts.
// A handler must not keep one neighbour while it waits for another handler that needs it.
TEST(HandlerWaitTest, RingOfOnCreateHandlersEndsWithinTheTimeoutOfApply) {
  constexpr int stop_count = 400;
  constexpr Duration apply_timeout = 30s;
  std::string tables = R"(
    [types.stop]
    kind = 'prop'
    fields.index.type = 'integer'
    fields.neighbour_count.type = 'integer'
  )";
  for (int index = 0; index < stop_count; ++index) {
    tables += fmt::format(
        "[placements.stop{0}]\ntype = 'stop'\nunique_key = 'stop{0}'\nposition_m = [{1}, {2}]\n"
        "fields.index = {0}\n",
        index, (index % 4 >= 2 ? 1500 : 300) + index, index % 2 == 1 ? 1500 : 300);
  }
  EditedCity city(/*seed=*/1, /*shard_count=*/4, /*nodes_per_shard=*/1, {make_pose(1, 1)});

  const Duration duration =
      city.apply_files(tables, fmt::format("local stop_count = {}", stop_count) + R"lua(
    nimbara.on_create("stop", function(stop)
      for _, offset in ipairs({ 1, -1 }) do
        local neighbour = nimbara.find_by_key("stop" .. (stop.fields.index + offset) % stop_count)
        neighbour.fields.neighbour_count = neighbour.fields.neighbour_count + 1
      end
    end)
    nimbara.define_action("check_count", function(_, index)
      if nimbara.find_by_key("stop" .. index).fields.neighbour_count ~= 2 then nimbara.refuse("not 2") end
    end))lua");

  RecordProperty("duration_ms", static_cast<int>(duration / 1ms));
  EXPECT_LE(duration / 1ms, apply_timeout / 1ms);
  for (int index = 0; index < stop_count; ++index) {
    const std::uint64_t sequence = city.send_call(
        city.players[0], "check_count", fmt::format("arguments {{ integer: {} }}", index));
    ASSERT_EQ(city.wait_for_result(city.players[0], sequence), proto::RESULT_OK) << "stop" << index;
  }
}

// The node receives 100 Mbit/s. After an empty page, 300 players each read a page of 250 kB from
// the same index. If the node expects pages as small as the last one, they all precede the inputs.
TEST(HandlerWaitTest, LargePagesAfterAnEmptyOneDelayNoBystander) {
  constexpr int reader_count = 300;
  std::vector<Pose> poses{make_pose(900, 900)};
  for (int index = 0; index < reader_count; ++index) poses.push_back(make_pose(1 + 6 * index, 1));
  EditedCity city(/*seed=*/1, /*shard_count=*/1, /*nodes_per_shard=*/1, poses);
  city.apply_files(R"(
    [types.post]
    kind = 'record'
    fields.text.type = 'text'
    fields.number.type = 'integer'
    indexes.by_number.fields = ['number']
  )",
                   R"lua(
    nimbara.define_action("create_posts", function()
      for number = 1, 100 do
        nimbara.create_object("post", { fields = { number = number, text = string.rep("x", 2500) } })
      end
    end)
    nimbara.define_action("check_count", function(_, count)
      if #nimbara.query_index("post", "by_number", { limit = 100 }) ~= count then nimbara.refuse("another count") end
    end)
    nimbara.define_action("ping", function() end))lua");
  city.nodes[0]->downlink_bytes_per_second = 12'500'000;
  const SimulatedCity::Player& bystander = city.players[0];
  const auto call_action = [&](const std::string& name, const std::string& arguments = "") {
    return city.wait_for_result(bystander, city.send_call(bystander, name, arguments));
  };
  ASSERT_EQ(call_action("check_count", "arguments { integer: 0 }"), proto::RESULT_OK);
  ASSERT_EQ(call_action("create_posts"), proto::RESULT_OK);
  city.cluster.run_for(2s);

  std::vector<std::uint64_t> sequences;
  for (int index = 1; index <= reader_count; ++index) {
    sequences.push_back(
        city.send_call(city.players[index], "check_count", "arguments { integer: 100 }"));
  }
  const Scheduler& scheduler = city.cluster.get_scheduler();
  const Instant deadline = scheduler.get_time() + 60s;
  Duration longest_wait{};
  for (int index = 1; index <= reader_count; ++index) {
    const SimulatedPlayer& reader = city.players[index].get_process();
    while (!reader.has_all_results() && scheduler.get_time() < deadline) {
      const Instant start_time = scheduler.get_time();
      ASSERT_EQ(call_action("ping"), proto::RESULT_OK);
      longest_wait = std::max(longest_wait, scheduler.get_time() - start_time);
    }
    ASSERT_EQ(reader.find_result(sequences[index - 1]), proto::RESULT_OK) << "reader " << index;
  }
  RecordProperty("longest_wait_ms", static_cast<int>(longest_wait / 1ms));
  EXPECT_LE(longest_wait / 1ms, 5'000);
}

}  // namespace
}  // namespace nimbara
