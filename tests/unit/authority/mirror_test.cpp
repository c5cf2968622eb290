#include <gtest/gtest.h>

#include "log_client/feed_mirror.h"
#include "tests/support/feed_rows.h"

namespace nimbara {
namespace {

class MirrorTest : public testing::Test, MirrorObserver {
 protected:
  void put_object(std::uint64_t id) {
    proto::Object object;
    object.set_id(id);
    object.mutable_pose()->mutable_velocity()->set_x(10);
    mirror_.put_object(object);
  }

  // Applies a slice with objects 1 and 2. Returns the ids of those that moved.
  std::vector<std::uint64_t> apply_step() {
    const std::vector<MovementRow> rows{{ObjectId{1}}, {ObjectId{2}}};
    proto::FeedUpdate update;
    update.add_slices(encode_feed_rows(rows));
    // Later steps reuse the slice, with its index hints.
    if (reader_.get_slices().empty()) {
      EXPECT_TRUE(reader_.read_update(update.slices()));
    }
    mirror_.apply_update(update, reader_.get_slices(), {});
    return std::exchange(moved_ids_, {});
  }

  void handle_movement(std::span<const ObjectIndex> indexes) override {
    for (const ObjectIndex index : indexes) {
      moved_ids_.push_back(to_number(mirror_.get_store().get_element(index).id));
    }
  }
  void handle_upsert(ObjectIndex /*index*/, const Object* /*before*/) override {}
  void handle_removal(ObjectIndex /*index*/) override {}

  FeedSliceReader reader_;
  MirrorStore mirror_{*this};
  std::vector<std::uint64_t> moved_ids_;
};

TEST_F(MirrorTest, RepeatedSliceFollowsObjectsThatChangeTheirIndex) {
  using Ids = std::vector<std::uint64_t>;
  put_object(1);
  EXPECT_EQ(apply_step(), Ids{1});
  put_object(2);
  EXPECT_EQ(apply_step(), (Ids{1, 2}));
  mirror_.remove_object(ObjectId{1});
  put_object(3);  // It gets the index of object 1.
  EXPECT_EQ(apply_step(), Ids{2});
  put_object(1);
  EXPECT_EQ(apply_step(), (Ids{1, 2}));
  EXPECT_EQ(mirror_.get_store().get(ObjectId{2}).pose.position.x, 30);
  EXPECT_EQ(mirror_.get_store().get(ObjectId{3}).pose.position.x, 0);
}

}  // namespace
}  // namespace nimbara
