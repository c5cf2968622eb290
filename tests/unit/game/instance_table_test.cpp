#include <random>

#include "game/actions/instances.h"
#include "game/transaction/world_fields.h"
#include "protocol/codec/world_field_map.h"
#include "tests/unit/game/rules_fixture.h"

namespace nimbara::game {
namespace {

class InstanceTableTest : public RulesFixture {
 protected:
  // `shop` serves as the registry.
  void commit_rule(const std::function<void(Transaction&)>& rule) {
    Transaction transaction = begin_transaction(alice);
    transaction.set_world_fields(fields_);
    rule(transaction);
    order_world_fields(transaction, /*writer=*/1);
    for (const proto::WorldField& field : transaction.get_record().world_fields()) {
      ASSERT_LE(field.value().size(), max_world_field_byte_count);
      fields_.merge_field(field);
    }
  }

  InstanceId create_copy(std::uint32_t template_id) {
    InstanceId id{};
    commit_rule([&](Transaction& transaction) {
      id = create_instance(transaction, shop, InstanceId{template_id});
    });
    return id;
  }

  bool delete_copy(InstanceId id) {
    bool has_deleted = false;
    commit_rule(
        [&](Transaction& transaction) { has_deleted = delete_instance(transaction, shop, id); });
    return has_deleted;
  }

  WorldFieldMap fields_;
};

TEST_F(InstanceTableTest, MatchesAModelAcrossPagesAndBothEncodings) {
  constexpr std::uint32_t copy_count = 4'200;
  constexpr std::uint32_t first_id = max_template_id * max_copy_count;
  std::vector<InstanceId> existing_ids;
  for (std::uint32_t offset = 0; offset < copy_count; ++offset)
    ASSERT_EQ(existing_ids.emplace_back(create_copy(max_template_id)),
              InstanceId{first_id + offset});
  EXPECT_EQ(create_copy(1), InstanceId{max_copy_count});

  std::ranges::shuffle(existing_ids, std::mt19937_64(1));
  std::set<InstanceId> deleted_ids;
  for (const std::size_t remaining_count : {2'000, 20}) {
    for (; existing_ids.size() > remaining_count; existing_ids.pop_back()) {
      ASSERT_TRUE(delete_copy(existing_ids.back()));
      deleted_ids.insert(existing_ids.back());
    }
    InstanceTable table(fields_);
    for (const InstanceId id : existing_ids) ASSERT_EQ(table.get_state(id), CopyState::existing);
    for (const InstanceId id : deleted_ids) ASSERT_EQ(table.get_state(id), CopyState::deleted);
    EXPECT_EQ(table.get_state(InstanceId{first_id + copy_count}), CopyState::uncreated);
    EXPECT_EQ(table.count_changes(), copy_count + 1 + deleted_ids.size());
    EXPECT_EQ(get_instance_change_count(store_.get(shop)), table.count_changes());
  }
  EXPECT_FALSE(delete_copy(*deleted_ids.begin()));
  EXPECT_FALSE(delete_copy(InstanceId{first_id + copy_count}));
  EXPECT_LT(fields_.to_proto().ByteSizeLong(), 200U);
}

TEST_F(InstanceTableTest, TemplateWithoutAnUnusedIdRefusesACreation) {
  proto::InstancePage page;
  page.set_created_count(4'096);
  for (std::uint32_t index = 4'096; index < 2 * 4'096; ++index) {
    proto::WorldField field;
    field.set_name(fmt::format("instances:{}", index));
    field.set_value(page.SerializeAsString());
    fields_.merge_field(field);
  }
  EXPECT_THROW(create_copy(1), Refusal);
  EXPECT_EQ(create_copy(2), InstanceId{2 * max_copy_count});
}

}  // namespace
}  // namespace nimbara::game
