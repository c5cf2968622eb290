// Each limit on groups and contents, at its value and one above it.
#include "core/limits.h"

#include "tests/unit/authority/authority_fixture.h"

namespace nimbara {
namespace {

enum class Shape : std::uint8_t { held_by_first, nested, linked };

proto::Verdict create_world(Shape shape, std::uint64_t object_count) {
  proto::Record record;
  record.mutable_create_world()->mutable_definition()->set_tick_hz(20);
  for (std::uint64_t id = 1; id <= object_count; ++id) {
    proto::Object& object = *record.mutable_create_world()->add_objects();
    object.set_id(id);
    if (shape == Shape::held_by_first && id > 1) object.set_holder(1);
    if (shape == Shape::nested) object.set_holder(id - 1);
    if (shape == Shape::linked && id > 1) object.mutable_data()->add_links(id - 1);
    if (shape == Shape::linked && id < object_count) object.mutable_data()->add_links(id + 1);
  }
  return Authority().apply(LogIndex{1}, record).verdict;
}

TEST(InitialWorldTest, ObeysTheLimitsOnContentsAndGroups) {
  for (const auto& [shape, object_count] :
       {std::pair{Shape::held_by_first, max_held_object_count + 1},
        {Shape::nested, max_holder_depth + 1},
        {Shape::linked, max_group_member_count}}) {
    EXPECT_EQ(create_world(shape, object_count), proto::VERDICT_ACCEPTED);
    EXPECT_NE(create_world(shape, object_count + 1), proto::VERDICT_ACCEPTED);
  }
}

TEST_F(AuthorityTest, RejectsNestingAboveTheLimit) {
  std::uint64_t holder = 2;
  for (std::uint32_t depth = 1; depth <= max_holder_depth; ++depth) {
    const std::uint64_t id = make_id(2, depth);
    ASSERT_EQ(
        apply_batch(2, {fmt::format("create {{ object {{ id: {} holder: {} }} }}", id, holder)})
            .verdict,
        proto::VERDICT_ACCEPTED);
    holder = id;
  }
  expect_rejection(
      make_batch(2, {fmt::format("move_item {{ item: 12 source: 11 destination: {} }}", holder)}),
      proto::VERDICT_LIMIT_EXCEEDED);
}

TEST_F(AuthorityTest, RejectsAGroupAboveTheLimit) {
  std::vector<std::string> operations;
  for (std::uint32_t counter = 1; counter < max_group_member_count; ++counter) {
    operations.push_back(fmt::format("create {{ object {{ id: {} }} }}", make_id(2, counter)));
    operations.push_back(fmt::format("link {{ first: 1 second: {} }}", make_id(2, counter)));
  }
  ASSERT_EQ(apply_batch(2, operations).verdict, proto::VERDICT_ACCEPTED);
  expect_rejection(make_batch(2, {"link { first: 1 second: 2 }"}), proto::VERDICT_LIMIT_EXCEEDED);
}

}  // namespace
}  // namespace nimbara
