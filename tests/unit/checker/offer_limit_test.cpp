// The checker's rule for an offer to a recipient whose 64 entries are all in use.
#include <gtest/gtest.h>

#include "tests/support/world_definition.h"
#include "tests/unit/game/action_builders.h"
#include "tools/checker/rules/game_rules.h"

namespace nimbara::bench {
namespace {

constexpr ObjectId sender_id{1};
constexpr ObjectId recipient_id{2};
constexpr std::int64_t min_world_time_us = 1'000;
constexpr std::int64_t max_world_time_us = 2'000;

struct OfferCase {
  int other_sender_count = 0;
  std::int64_t first_expiry_us = 0;  // The other offers expire after max_world_time_us.
  bool permits_success = false;
  bool permits_refusal = false;
};

Ruling verify_offer(const OfferCase& offer_case) {
  SavedDetails character{.is_present = true, .has_pose = true, .layers = 1};
  character.data.set_kind(proto::KIND_PLAYER_CHARACTER);
  proto::ControllerState state;
  for (int index = 0; index < 64; ++index) {
    auto& offer = *state.add_trade_offers();
    offer.set_offerer(100 + index % offer_case.other_sender_count);
    offer.set_expiry_world_time_us(index == 0 ? offer_case.first_expiry_us : max_world_time_us + 1);
  }
  character.data.set_controller_state(state.SerializeAsString());
  return verify_action(
      sender_id, game::make_action(recipient_id, "offer_trade { requested_cash: 1 }"),
      {make_world_definition(1000), proto::Content::default_instance(), std::nullopt,
       [&](ObjectId) { return ObjectSnapshot{&character}; }, min_world_time_us, max_world_time_us});
}

TEST(OfferLimitTest, ExpiredAndReplaceableOffersTakeNoRoom) {
  for (const OfferCase& offer_case :
       {OfferCase{64, max_world_time_us + 1, false, true},
        OfferCase{64, max_world_time_us, true, true}, OfferCase{64, min_world_time_us, true, false},
        OfferCase{63, max_world_time_us + 1, true, false}}) {
    SCOPED_TRACE(testing::Message() << offer_case.other_sender_count << " senders, first expiry "
                                    << offer_case.first_expiry_us);
    const Ruling ruling = verify_offer(offer_case);
    EXPECT_EQ(ruling.unmet_precondition.empty(), offer_case.permits_success);
    EXPECT_EQ(ruling.permits_refusal(proto::RESULT_LIMIT_EXCEEDED), offer_case.permits_refusal);
  }
}

}  // namespace
}  // namespace nimbara::bench
