// The returns and links that are pending in the replicas from which a city is repaired.
#include "operations/backup/game_state_repair.h"

#include <gmock/gmock.h>

#include "core/recovery_term.h"
#include "game/transaction/objects.h"

namespace nimbara::backup {
namespace {

// Shard 1 has recovered from a log that ends at index 50 in term 3.
bool is_marked_as_lost(std::uint64_t term, std::uint64_t index) {
  RepairedCut cut;
  cut.states.resize(2);
  cut.states[1].set_index(60);
  proto::LogLineage& lineage = *cut.states[1].mutable_lineage();
  lineage.set_leader_term(forced_recovery_term_increment + 4);
  proto::LogLineage::Recovery& recovery = *lineage.add_recoveries();
  recovery.set_term(lineage.leader_term());
  recovery.set_previous_term(3);
  recovery.mutable_previous_record()->set_index(50);
  proto::MessagePayload payload;
  auto& position =
      *payload.mutable_staff()->mutable_command()->mutable_restore()->mutable_transfer_position();
  position.set_shard(1);
  position.set_term(term);
  position.set_index(index);
  cut.states[0].add_messages()->set_payload(payload.SerializeAsString());

  repair_game_state({}, cut);

  EXPECT_TRUE(payload.ParseFromString(cut.states[0].messages(0).payload()));
  return payload.staff().command().restore().transfer_position().is_lost();
}

TEST(PendingReturnTest, RepairMarksOnlyALostTransfer) {
  EXPECT_FALSE(is_marked_as_lost(3, 50));
  EXPECT_TRUE(is_marked_as_lost(3, 51));
  EXPECT_TRUE(is_marked_as_lost(4, 50));
  EXPECT_FALSE(is_marked_as_lost(forced_recovery_term_increment + 4, 55));
  EXPECT_TRUE(is_marked_as_lost(forced_recovery_term_increment + 4, 61));
}

void set_pending_link(proto::Object& root, std::uint64_t id, std::uint64_t link) {
  proto::ServerState state;
  state.add_pending_links(link);
  root.set_id(id);
  root.mutable_data()->set_server_state(state.SerializeAsString());
}

TEST(PendingLinkTest, RepairCancelsOnlyTheLinksThatLackTheirOtherHalf) {
  RepairedCut cut{.states = {{}, {}}, .gaps = {"a gap"}};
  set_pending_link(*cut.states[0].add_objects(), 1, 2);
  set_pending_link(*cut.states[0].add_objects(), 3, 4);  // Object 4 is in no shard.
  set_pending_link(*cut.states[0].add_objects(), 5, 2);
  cut.states[1].add_objects()->set_id(2);
  set_pending_link(*cut.states[0].add_messages()->mutable_loan()->add_roots(), 2, 1);

  repair_game_state({}, cut);

  std::vector<int> link_counts;
  for (const proto::Object& root : cut.states[0].objects())
    link_counts.push_back(game::get_server_state(root.data()).pending_links_size());
  EXPECT_THAT(link_counts, testing::ElementsAre(1, 0, 0));
}

}  // namespace
}  // namespace nimbara::backup
