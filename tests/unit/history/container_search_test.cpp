#include "operations/history/database/container_search.h"

#include <gmock/gmock.h>

#include <random>

#include "operations/history/service/history_writer.h"
#include "tests/support/temporary_directory.h"

namespace nimbara::history {
namespace {

constexpr std::uint64_t root_count = 2;  // Ids 1 and 2. The items follow.
constexpr std::uint64_t last_id = 8;

// Makes random moves of nested items. Each also holds too many other items to list them.
class ContainerSearchTest : public testing::Test {
 protected:
  ContainerSearchTest() {
    for (std::uint64_t item = root_count + 1; item <= last_id; ++item) {
      add_transfer("transfer.create", item, item - 1);
    }
    std::mt19937 random(1);
    while (sequence < 300) {
      const std::uint64_t item = root_count + 1 + random() % (last_id - root_count);
      const std::uint64_t destination = 1 + random() % last_id;
      if (!is_inside(destination, item)) add_transfer("transfer.move", item, destination);
    }
    writer.commit({});
  }

  bool is_inside(std::uint64_t object, std::uint64_t container) {
    return object != 0 && (object == container || is_inside(holders[object], container));
  }
  ObjectId get_root(std::uint64_t object) {
    return holders[object] == 0 ? ObjectId{object} : get_root(holders[object]);
  }
  void add_transfer(const std::string& name, std::uint64_t item, std::uint64_t destination) {
    Entry entry{.is_transfer = true,
                .name = name,
                .item = {ObjectId{item}},
                .source = {ObjectId{holders[item]}},
                .source_root = {get_root(holders[item])},
                .destination = {ObjectId{destination}},
                .destination_root = {get_root(destination)}};
    holders[item] = destination;
    ++sequence;
    for (std::uint64_t id = 1; id <= last_id + max_listed_content_count; ++id) {
      if (is_inside(id, item)) expected_sequences[id].push_back(sequence);
      if (is_inside(id, item) || id > last_id) entry.related_ids.push_back(ObjectId{id});
      if (ObjectId{id} == entry.source.id || id == destination) {
        expected_sequences[id].push_back(sequence);
      }
    }
    writer.add_entry(entry);
  }

  TemporaryDirectory directory;
  std::filesystem::path file = get_database_file(directory.get_path());
  HistoryWriter writer{file};
  std::uint64_t sequence = 0;
  std::map<std::uint64_t, std::uint64_t> holders;
  std::map<std::uint64_t, std::vector<std::uint64_t>> expected_sequences;
};

TEST_F(ContainerSearchTest, AMoveWritesNoRowForEachContent) {
  Database database(file, Database::Access::read);
  EXPECT_LE(database.query_integer("SELECT count(*) FROM participants"), 6 * sequence);
}

TEST_F(ContainerSearchTest, EachItemListsTheMovesOfItsContainersWithAnyPageSize) {
  for (std::uint64_t item = root_count + 1; item <= last_id; ++item) {
    for (const std::size_t limit : {7, 1'000}) {
      std::vector<std::uint64_t> sequences;
      for (ObjectQuery query{.object = ObjectId{item}, .limit = limit};;) {
        const std::vector<Entry> page = HistoryReader(file).read_object_history(query);
        if (page.empty()) break;
        ASSERT_LE(page.size(), limit);
        query.before_sequence = page.front().sequence;
        for (const Entry& entry : page) sequences.push_back(entry.sequence);
      }
      std::ranges::sort(sequences);
      EXPECT_EQ(sequences, expected_sequences[item]) << "item " << item << ", limit " << limit;
    }
  }
}

}  // namespace
}  // namespace nimbara::history
