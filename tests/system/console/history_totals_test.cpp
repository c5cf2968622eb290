// The history's entries account for all money and all units of the city.
#include <gmock/gmock.h>

#include "tests/system/console/recorded_city.h"

namespace nimbara::console {
namespace {

GoodsCounts count_saved_goods(const proto::ShardState& state) {
  GoodsCounts counts;
  for (const proto::Object& object : state.objects()) add_goods(object.data(), counts);
  for (const proto::Message& message : state.messages()) {
    counts["cash"] += message.amount();
    for (const proto::Object& item : message.items()) add_goods(item.data(), counts);
  }
  return counts;
}

GoodsCounts count_recorded_goods(const std::vector<history::Entry>& entries) {
  const std::map<std::string, int> signs{
      {"transfer.create", 1}, {"transfer.mint", 1}, {"transfer.delete", -1}};
  GoodsCounts counts;
  for (const history::Entry& entry : entries) {
    if (!signs.contains(entry.name)) continue;
    EXPECT_TRUE(entry.balance != 0 || entry.quantity != 0)
        << entry.name << " " << entry.sequence << " changes no total";
    counts["cash"] += signs.at(entry.name) * entry.balance;
    counts[entry.item_type] += signs.at(entry.name) * entry.quantity;
  }
  std::erase_if(counts, [](const auto& count) { return count.second == 0; });
  return counts;
}

TEST(HistoryTotalsTest, EqualThoseOfTheCityAfterARandomWorkload) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    RecordedCity city(seed);
    for (int step = 0; step <= 600; ++step) {
      const std::int64_t choice = city.draw_integer(100);
      const auto& messages = city.get_store().get_messages();
      if (choice == 0) city.register_player();
      if (choice == 1) city.place_container();
      if (choice == 2) city.restart_history();
      if (choice > 90 && !messages.empty()) city.deliver_message(messages.begin()->first);
      city.change_random_goods();
      if (step % 100 != 0) continue;
      ASSERT_EQ(count_recorded_goods(city.read_transfers(0)),
                count_saved_goods(city.get_saved_state()))
          << "seed " << seed << ", step " << step;
    }
    for (const char* name : {"transfer.split", "transfer.merge", "transfer.delete"}) {
      EXPECT_GT(std::ranges::count(city.read_transfers(0), name, &history::Entry::name), 0) << name;
    }
  }
}

}  // namespace
}  // namespace nimbara::console
