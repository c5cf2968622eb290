#include <random>

#include "authority/repair/cut_repair.h"
#include "tests/support/error_matchers.h"
#include "tests/unit/authority/transfer_fixture.h"

namespace nimbara {
namespace {

std::string make_random_bytes(std::size_t byte_count) {
  std::string bytes(byte_count, '\0');
  std::ranges::generate(bytes, std::mt19937(byte_count));
  return bytes;
}

proto::Record make_chunk_record(const std::string& bytes) {
  proto::Record record;
  record.mutable_store_chunk()->set_data(bytes);
  return record;
}

// Returns the next version of the definition, with a level whose model is `model`.
proto::Record make_level_change(const Authority& authority, const std::string& model) {
  proto::Record record;
  proto::WorldDefinition& definition = *record.mutable_change_definition()->mutable_definition();
  definition = *authority.get_metadata().definition;
  definition.set_version(definition.version() + 1);
  definition.clear_levels();
  assets::ChunkMap chunks;
  *definition.add_levels()->mutable_model() = assets::split_asset(model, chunks);
  return record;
}

TEST(AssetTest, ChunksAreBoundedAndReassemble) {
  constexpr std::size_t limit = assets::max_chunk_byte_count;
  for (const auto& [byte_count, expected_chunk_count] :
       {std::pair{limit - 1, 1U}, {limit, 1U}, {2 * limit + 1, 3U}}) {
    const std::string bytes = make_random_bytes(byte_count);
    assets::ChunkMap chunks;
    const proto::Asset asset = assets::split_asset(bytes, chunks);
    EXPECT_EQ(chunks.size(), expected_chunk_count);
    EXPECT_TRUE(assets::assemble_asset(asset, chunks) == bytes);
  }
}

TEST(AssetTest, AssemblyDetectsAChangedAReorderedAndAMissingChunk) {
  assets::ChunkMap chunks;
  proto::Asset asset =
      assets::split_asset(make_random_bytes(2 * assets::max_chunk_byte_count), chunks);
  const auto assemble_chunks = [&] { return assets::assemble_asset(asset, chunks); };
  asset.mutable_chunk_hashes()->SwapElements(0, 1);
  EXPECT_THAT(assemble_chunks, throws_error_containing("and the hash"));
  asset.mutable_chunk_hashes()->SwapElements(0, 1);
  chunks.begin()->second = std::make_shared<std::string>(assets::max_chunk_byte_count, 'x');
  EXPECT_THAT(assemble_chunks, throws_error_containing("and the hash"));
  chunks.erase(chunks.begin());
  EXPECT_THAT(assemble_chunks, throws_error_containing("lacks its chunk"));
}

class ChunkTest : public AuthorityTest {
 protected:
  std::vector<std::string> list_checkpoint_chunks() {
    authority = Authority(authority.take_snapshot().to_packed_proto());
    const proto::ShardState state = authority.take_snapshot().to_packed_proto();
    return {state.asset_chunks().begin(), state.asset_chunks().end()};
  }
};

TEST_F(ChunkTest, DefinitionNeedsAllOfItsChunks) {
  const std::string first_chunk = make_random_bytes(assets::max_chunk_byte_count);
  const proto::Record change = make_level_change(authority, first_chunk + "rest");
  apply_record(make_chunk_record("rest"));
  expect_rejection(change, proto::VERDICT_MISSING_CHUNK);
  apply_record(make_chunk_record(first_chunk));
  EXPECT_EQ(apply_record(change).verdict, proto::VERDICT_ACCEPTED);
}

TEST_F(ChunkTest, DefinitionDropsTheChunksThatItDoesNotName) {
  apply_record(make_chunk_record("first"));
  apply_record(make_level_change(authority, "first"));
  for (const char* bytes : {"abandoned", "second", "second"})
    apply_record(make_chunk_record(bytes));
  EXPECT_THAT(list_checkpoint_chunks(),
              testing::UnorderedElementsAre("first", "abandoned", "second"));
  apply_record(make_level_change(authority, "second"));
  EXPECT_THAT(list_checkpoint_chunks(), testing::ElementsAre("second"));
}

TEST_F(ChunkTest, SizeAndCountAreLimited) {
  expect_rejection(make_chunk_record(""), proto::VERDICT_LIMIT_EXCEEDED);
  expect_rejection(make_chunk_record(std::string(assets::max_chunk_byte_count + 1, 'x')),
                   proto::VERDICT_LIMIT_EXCEEDED);
  apply_record(make_chunk_record("level"));
  apply_record(make_level_change(authority, "level"));
  for (std::size_t index = 0; index <= 2 * assets::max_definition_chunk_count; ++index)
    apply_record(make_chunk_record(std::to_string(index)));
  EXPECT_THAT(list_checkpoint_chunks(), testing::UnorderedElementsAre("level", "8192"));
}

TEST_F(ChunkTest, SnapshotSharesTheBytes) {
  apply_record(make_chunk_record("level"));
  EXPECT_EQ(authority.take_snapshot().metadata.asset_chunks.begin()->second.get(),
            authority.get_metadata().asset_chunks.begin()->second.get());
}

TEST_F(ChunkTest, StateWithoutANamedChunkDoesNotLoad) {
  apply_record(make_chunk_record("level"));
  apply_record(make_level_change(authority, "level"));
  proto::ShardState state = authority.take_snapshot().to_packed_proto();
  state.clear_asset_chunks();
  EXPECT_THAT([&] { return Authority(state); }, throws_error_containing("lacks a chunk"));
}

TEST_F(ChunkTest, FirstRecordCarriesItsOwnChunks) {
  proto::Record record;
  *record.mutable_create_world()->mutable_definition() =
      make_level_change(authority, "level").change_definition().definition();
  EXPECT_EQ(Authority().apply(LogIndex{1}, record).verdict, proto::VERDICT_MISSING_CHUNK);
  record.mutable_create_world()->add_asset_chunks("level");
  EXPECT_EQ(Authority().apply(LogIndex{1}, record).verdict, proto::VERDICT_ACCEPTED);
}

class ChunkRepairTest : public testing::Test, protected TestCity {};

TEST_F(ChunkRepairTest, NewestDefinitionBringsItsChunks) {
  const proto::ShardState survivor = shards[0].get_state();
  move_group(1, 0, 1);
  shards[0].authority = Authority(survivor);
  shards[1].apply_record(make_chunk_record("level"));
  shards[1].apply_record(make_level_change(shards[1].authority, "level"));
  const RepairedCut cut = repair_cut(std::array{shards[0].authority.take_snapshot(),
                                                shards[1].authority.take_snapshot(),
                                                shards[2].authority.take_snapshot()});
  for (const proto::ShardState& state : cut.states)
    EXPECT_THAT(state.asset_chunks(), testing::ElementsAre("level"));
}

}  // namespace
}  // namespace nimbara
