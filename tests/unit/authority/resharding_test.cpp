#include "authority/reshard/resharding.h"

#include <gmock/gmock.h>

#include "authority/reshard/handled_fields.h"
#include "tests/unit/authority/transfer_fixture.h"

namespace nimbara {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class ReshardingTest : public testing::Test, protected TestCity {
 protected:
  ReshardingTest() {
    for (std::uint32_t shard = 0; shard < shards.size(); ++shard)
      merge_state(shard, "definition { bounds { min_x: -9000000 max_x: 9000000 max_y: 9000 } }");
  }

  void merge_state(std::uint32_t shard, const std::string& text) {
    proto::ShardState state = shards[shard].get_state();
    state.MergeFrom(parse_text<proto::ShardState>(text));
    shards[shard].authority = Authority(state);
  }

  // The first call converts `shards`, and each later one the previous result.
  std::vector<Authority>& change_shard_count(std::size_t shard_count) {
    std::vector<const Authority*> former_shards;
    former_shards.reserve(result_.size());
    for (const Authority& shard : result_) former_shards.push_back(&shard);
    if (result_.empty()) {
      for (const TestShard& shard : shards) former_shards.push_back(&shard.authority);
    }
    const std::vector<proto::ShardState> states = reshard_city(former_shards, shard_count);
    return result_ = std::vector<Authority>(states.begin(), states.end());
  }

  void expect_refusal(std::size_t shard_count, const std::string& text) {
    EXPECT_THAT([&] { change_shard_count(shard_count); },
                testing::ThrowsMessage<std::runtime_error>(HasSubstr(text)));
  }

  [[nodiscard]] proto::ShardState get_result_state(std::uint32_t shard = 0) const {
    return result_[shard].take_snapshot().to_proto();
  }

  // Follows the tombstones from every shard.
  void expect_locatable(ObjectId id) const {
    for (std::size_t start = 0; start < result_.size(); ++start) {
      std::optional<ShardId> shard{ShardId{static_cast<std::uint32_t>(start)}};
      for (int hop = 0; hop < 2 && shard; ++hop)
        shard = result_[to_number(*shard)].locate_object(id).shard;
      EXPECT_TRUE(shard && result_[to_number(*shard)].get_store().contains(id)) << start;
    }
  }

  std::vector<Authority> result_;
};

TEST_F(ReshardingTest, EveryStoredFieldHasARule) {
  EXPECT_THAT(list_unhandled_fields(), testing::IsEmpty())
      << "src/authority/reshard must convert these fields, and list them in handled_fields.cpp";
}

TEST_F(ReshardingTest, RefusesAValueWithoutARule) {
  EXPECT_THAT([] { check_fields_are_handled(parse_text<proto::Wake>("object: 1")); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("nimbara.proto.Wake.object")));
}

TEST_F(ReshardingTest, KeepsOneCopyOfEachGroupInAnOutbox) {
  shards[0].seal_group(3, 2);
  shards[0].seal_group(1, 1);
  shards[1].apply_record(shards[0].make_import(1));
  shards[1].apply_operation("mint { object: 1 balance: 5 }");

  const ObjectStore& store = change_shard_count(1)[0].get_store();
  EXPECT_EQ(store.get_object_count(), 7U);
  EXPECT_EQ(store.get(ObjectId{1}).data->balance(), 105);
  EXPECT_EQ(store.get(ObjectId{4}).session, genesis_session);
  EXPECT_EQ(store.get(ObjectId{5}).session, SessionId{});
  EXPECT_THAT(get_result_state().tombstones(), testing::IsEmpty());
}

TEST_F(ReshardingTest, PutsTheConsolesCharacterInTheFirstDistrict) {
  merge_state(0, R"(objects { id: 90 epoch: 1 pose { position { x: 8000000 } }
                              data { unique_key: "account:console:1" } })");

  const Authority& first_shard = change_shard_count(2)[0];
  ASSERT_TRUE(first_shard.get_store().contains(ObjectId{90}));
  EXPECT_EQ(first_shard.find_foreign_district(first_shard.get_store().get(ObjectId{90})),
            std::nullopt);
}

TEST_F(ReshardingTest, KeepsEachMessageOnceAndInOrder) {
  shards[0].seal_group(2, 1);
  deliver_outbox(0, 1);
  shards[0].send_message(1, 2, "amount: 1");
  shards[1].apply_record(shards[0].make_import(1));
  shards[0].send_message(1, 2, "amount: 2 items: 11");
  merge_state(0, "messages { id: 99 sender: 1 target: 2 amount: 3 }");

  for (const Authority& shard : change_shard_count(2)) {
    const proto::ShardState state = shard.take_snapshot().to_proto();
    std::vector<std::int64_t> amounts;
    for (const proto::Message& message : state.messages()) amounts.push_back(message.amount());
    if (shard.get_store().contains(ObjectId{2})) {
      ASSERT_THAT(amounts, ElementsAre(1, 2, 3));
      EXPECT_EQ(state.messages(1).items_size(), 2);
    } else {
      EXPECT_THAT(amounts, testing::IsEmpty());
    }
  }
  EXPECT_EQ(result_[0].find_key_owner("phone:11"), ObjectId{11});
}

TEST_F(ReshardingTest, ReturnsALoanToItsLender) {
  move_group(1, 0, 2);
  const ObjectId loan_id = make_object_id(ShardId{2}, SessionId{2}, 1);
  shards[2].apply_operation(
      fmt::format("lend {{ id: {} root: 1 borrower: 2 borrower_shard: 0 }}", to_number(loan_id)));

  change_shard_count(1);
  const proto::ShardState state = get_result_state();
  ASSERT_EQ(state.messages_size(), 1);
  const proto::Message& message = state.messages(0);
  EXPECT_TRUE(message.is_returned());
  EXPECT_EQ(message.target(), 1U);
  EXPECT_EQ(message.loan().lender_shard(), 0U);
  EXPECT_EQ(message.items_size(), 2);
}

TEST_F(ReshardingTest, DeliversTheNoticesForTheKeyDirectory) {
  move_group(1, 0, 1);
  move_group(2, 0, 2);
  shards[1].begin_key_claim(1, "plate:1");
  shards[2].apply_operation("delete_object { object: 2 }");

  for (const std::size_t shard_count : {1, 4, 2}) {
    const Authority& directory = change_shard_count(shard_count)[0];
    EXPECT_EQ(directory.find_key_owner("plate:1"), ObjectId{1});
    EXPECT_EQ(directory.find_key_owner("plate:2"), ObjectId{});
    EXPECT_EQ(directory.find_key_owner("phone:11"), ObjectId{11});
    EXPECT_EQ(directory.get_metadata().transfers.open_key_claims.size(), 1U);
  }
}

TEST_F(ReshardingTest, RetiredShardKeepsItsIdsAndCounters) {
  const std::array ids{make_object_id(ShardId{2}, {}, 1), make_object_id(ShardId{2}, {}, 2)};
  merge_state(2, fmt::format(R"(last_counter: 70 last_session: 80 index: 90
      objects {{ id: {} epoch: 1 pose {{ position {{ x: -8000000 }} }} }}
      objects {{ id: {} epoch: 1 pose {{ position {{ x: 8000000 }} }} }})",
                             to_number(ids[0]), to_number(ids[1])));
  for (const std::size_t shard_count : {2, 1, 2, 4}) {
    change_shard_count(shard_count);
    for (const ObjectId id : ids) expect_locatable(id);
  }
  const proto::ShardState state = get_result_state(2);
  EXPECT_EQ(state.last_counter(), 70U);
  EXPECT_EQ(state.last_session(), 80U);
  EXPECT_EQ(state.index(), 90U);
  EXPECT_THAT(state.definition().retired_shards(), testing::IsEmpty());
}

TEST_F(ReshardingTest, NoDefinitionDropsARetiredShard) {
  Authority& shard = change_shard_count(1)[0];
  proto::Record record;
  proto::WorldDefinition& definition = *record.mutable_change_definition()->mutable_definition();
  const auto apply_change = [&] {
    definition.set_version(definition.version() + 1);
    return shard.apply(get_successor(shard.get_metadata().index), record).verdict;
  };
  definition = *shard.get_metadata().definition;
  EXPECT_EQ(apply_change(), proto::VERDICT_ACCEPTED);
  definition.clear_retired_shards();
  EXPECT_EQ(apply_change(), proto::VERDICT_INVALID_OPERATION);
}

TEST_F(ReshardingTest, KeepsSlotsRecoveryAccountsAndTheLatestTime) {
  merge_state(0, "player_slots { character: 1 ticket: 4 } recovery_accounts: 5");
  merge_state(2, "world_time_us: 777");
  EXPECT_EQ(change_shard_count(2)[1].get_metadata().world_time_us, 777);
  change_shard_count(1);
  const proto::ShardState state = get_result_state();
  ASSERT_EQ(state.player_slots_size(), 1);
  EXPECT_EQ(state.player_slots(0).ticket(), 4U);
  EXPECT_THAT(state.recovery_accounts(), ElementsAre(5));
}

TEST_F(ReshardingTest, GivesEveryShardTheNewestWorldFields) {
  merge_state(0, "world_fields { fields { name: 'mayor' value: 'ada' version: 1 } }");
  merge_state(2, "world_fields { fields { name: 'mayor' value: 'bob' version: 2 } }");
  for (const Authority& shard : change_shard_count(2)) {
    const proto::WorldField* field = shard.get_metadata().world_fields.find_field("mayor");
    ASSERT_NE(field, nullptr);
    EXPECT_EQ(field->value(), "bob");
  }
}

TEST_F(ReshardingTest, KeepsTheRowsOfAnImport) {
  shards[0].apply_text("reserve_rows { row_keys: '123456789012' }");
  const auto entry = change_shard_count(4)[0].get_state().rows.find_entry("123456789012");
  EXPECT_EQ(entry.value_or(RowTable::Entry{}).counter, 13U);
}

TEST_F(ReshardingTest, KeepsTheTableOfTheConsole) {
  shards[0].apply_text("change_console { writes { key: 'h' value: '1' } }");
  EXPECT_EQ(change_shard_count(4)[0].get_state().console.get_value("h"), "1");
}

TEST_F(ReshardingTest, DoesNotRestoreAReleasedKey) {
  move_group(2, 0, 2);
  ASSERT_EQ(shards[2].apply_operation("release_key { object: 2 }").verdict,
            proto::VERDICT_ACCEPTED);
  EXPECT_EQ(change_shard_count(2)[0].find_key_owner("plate:2"), ObjectId{});
}

TEST_F(ReshardingTest, DeletionNotifiesTheHomeShardOfARetiredId) {
  const ObjectId id = make_object_id(ShardId{3}, {}, 1);
  for (std::uint32_t shard = 0; shard < shards.size(); ++shard)
    merge_state(shard, "definition { retired_shards { shard: 3 home_shard: 1 } }");
  merge_state(1,
              fmt::format("objects {{ id: {} session: 2 partition: 1 epoch: 1 }}", to_number(id)));
  move_group(to_number(id), 1, 0);
  move_group(to_number(id), 0, 2);
  shards[2].apply_operation(fmt::format("delete_object {{ object: {} }}", to_number(id)));

  deliver_outbox(2, 1);
  EXPECT_THAT(shards[1].get_state().tombstones(), testing::IsEmpty());
  drain_outboxes();
  for (TestShard& shard : shards) EXPECT_THAT(shard.get_state().tombstones(), testing::IsEmpty());
}

TEST_F(ReshardingTest, NamesAGroupThatIsTooWide) {
  merge_state(0, R"(
      objects { id: 20 session: 2 epoch: 1 layers: 1 pose {} data { links: 21 } }
      objects { id: 21 session: 2 epoch: 1 layers: 1 pose { position { x: 660000 } }
                data { links: 20 } })");
  expect_refusal(2, "at [0, 0], the group of object 20 is wider than 160 m");
  EXPECT_EQ(change_shard_count(1)[0].get_store().get_object_count(), 9U);
}

TEST_F(ReshardingTest, RefusesAnImportWithoutItsSeal) {
  const proto::ShardState earlier_state = shards[0].get_state();
  move_group(1, 0, 1);
  shards[0].authority = Authority(earlier_state);
  expect_refusal(1, "no consistent cut");
}

TEST_F(ReshardingTest, RefusesAReleaseWithoutItsImport) {
  const proto::ShardState earlier_state = shards[1].get_state();
  move_group(1, 0, 1);
  shards[1].authority = Authority(earlier_state);
  expect_refusal(1, "no consistent cut");
}

}  // namespace
}  // namespace nimbara
