#include "game/actions/trade.h"

#include "core/limits.h"
#include "tests/unit/game/roleplay_fixture.h"

namespace nimbara::game {
namespace {

constexpr ObjectId purse{20};
constexpr ObjectId ring{21};

template <typename Message>
Message parse_text(const std::string& text) {
  Message message;
  EXPECT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &message));
  return message;
}

// alice_item is a bag that holds a purse with a ring.
class TradeTest : public RoleplayFixture {
 protected:
  TradeTest() {
    proto::Content content = content_.get_message();
    *content.add_types() = parse_text<proto::TypeDefinition>(R"(name: "gem" kind: KIND_ITEM
        fields { name: "carats" visibility: VISIBILITY_PUBLIC default_value { number: 1 } }
        fields { name: "engraving" visibility: VISIBILITY_CONTROLLER }
        fields { name: "is_fake" visibility: VISIBILITY_SERVER })");
    content_ = Content(content);
    add_object(make_item(purse, alice_item, 1));
    add_object(make_item(ring, purse, 9));
    merge_public_state(ring, "type_name: 'gem' fields { name: 'carats' value { number: 24 } }");
    set_field<proto::ControllerState>(ring, "name: 'engraving' value { text: 'secret' }");
    set_field<proto::ServerState>(ring, "name: 'is_fake' value { boolean: false }");
    run_rule(alice, [](Transaction& transaction) { transaction.mint(purse, 40, 0); });
  }

  template <typename State>
  void set_field(ObjectId id, const std::string& text) {
    run_rule(id, [&](Transaction& transaction) {
      transaction.set_state(id, parse_text<State>("fields { " + text + " }"));
    });
  }

  void move_item(ObjectId item, ObjectId destination) {
    run_rule(alice, [&](Transaction& transaction) {
      transaction.move_item(item, get_holder(item), destination);
    });
  }

  // Returns Bob's acceptance.
  proto::Action offer_to_bob(ObjectId offerer, const std::string& terms) {
    EXPECT_EQ(run_as(offerer, bob, "offer_trade { " + terms + " }"), proto::RESULT_OK);
    return make_action(offerer,
                       fmt::format("accept_trade {{ offer_sequence: {} }}", last_sequence_));
  }
  proto::Action offer_bag() { return offer_to_bob(alice, "offered_item: 10 requested_cash: 70"); }

  [[nodiscard]] proto::ControllerState get_bob_state() const {
    return get_controller_state(*store_.get(bob).data);
  }
};

TEST_F(TradeTest, OfferShowsThePublicStateOfAllContents) {
  const proto::Action acceptance = offer_bag();
  EXPECT_EQ(get_bob_state().trade_offers(0).offered_item().DebugString(),
            parse_text<proto::OfferedItem>(R"(
      id: 10 quantity: 1 public_state { price: 30 }
      contents { id: 20 quantity: 1 balance: 40 public_state { price: 1 }
        contents { id: 21 quantity: 1 public_state {
          price: 9 type_name: "gem" fields { name: "carats" value { number: 24 } } } } })")
                .DebugString());
  EXPECT_EQ(run_as(bob, acceptance), proto::RESULT_OK);
  EXPECT_EQ(store_.get_root(store_.get(ring)).id, bob);
}

TEST_F(TradeTest, AnyChangeOfTheOfferedGoodsRefusesTheAcceptance) {
  const std::vector<std::function<void()>> changes{
      [&] { merge_public_state(alice_item, "name: 'Torn bag'"); },
      [&] { merge_public_state(ring, "price: 1"); },
      [&] { set_field<proto::ControllerState>(ring, "name: 'engraving' value { text: '' }"); },
      [&] { set_field<proto::ServerState>(ring, "name: 'is_fake' value { boolean: true }"); },
      [&] {
        run_rule(alice,
                 [](Transaction& transaction) { transaction.transfer_cash(purse, alice, 1); });
      },
      [&] { move_item(chest_item, purse); },
      [&] { move_item(ring, alice); }};
  for (std::size_t index = 0; index < changes.size(); ++index) {
    const proto::Action acceptance = offer_bag();
    changes[index]();
    EXPECT_EQ(run_as(bob, acceptance), proto::RESULT_TERMS_CHANGED) << "change " << index;
  }
  EXPECT_EQ(get_balance(bob), 100);
}

TEST_F(TradeTest, PartnerCannotEmptyTheRequestedBag) {
  move_item(purse, bob_item);
  const proto::Action acceptance = offer_to_bob(alice, "offered_cash: 70 requested_item: 11");
  move_item(ring, bob);
  EXPECT_EQ(run_as(bob, acceptance), proto::RESULT_TERMS_CHANGED);
  move_item(ring, purse);
  EXPECT_EQ(run_as(bob, acceptance), proto::RESULT_OK);
}

TEST_F(TradeTest, OfferedUnitsSurviveAChangeOfTheRestOfTheirStack) {
  const ObjectId bread = create_item(alice, "bread", 5);
  const proto::Action acceptance =
      offer_to_bob(alice, fmt::format("offered_item: {} offered_quantity: 2", to_number(bread)));
  EXPECT_EQ(get_bob_state().trade_offers(0).offered_item().quantity(), 2);
  ASSERT_EQ(run_with_units(alice, {}, "consume", bread, 3), proto::RESULT_OK);
  EXPECT_EQ(run_as(bob, acceptance), proto::RESULT_OK);
}

TEST_F(TradeTest, OfferLosesAHiddenFieldOfItsContentsAndItsValidity) {
  const proto::Action acceptance = offer_bag();
  const proto::Action gift_acceptance = offer_to_bob(carol, "offered_cash: 1");
  EXPECT_FALSE(has_outdated_offers(content_, store_.get(bob)));
  const Content former_content = std::exchange(content_, Content());
  EXPECT_TRUE(has_outdated_offers(content_, store_.get(bob)));

  run_rule(bob, redact_outdated_offers);

  EXPECT_EQ(get_bob_state().DebugString().find("carats"), std::string::npos);
  content_ = former_content;
  EXPECT_EQ(run_as(bob, acceptance), proto::RESULT_TERMS_CHANGED);
  EXPECT_EQ(run_as(bob, gift_acceptance), proto::RESULT_OK);
}

// A split leaves the contents with the seller.
TEST_F(TradeTest, GrowingTheStackOfAnOfferedBagRefusesTheAcceptance) {
  const proto::Action acceptance = offer_bag();
  run_rule(alice, [](Transaction& transaction) { transaction.mint(alice_item, 0, 1); });
  EXPECT_EQ(run_as(bob, acceptance), proto::RESULT_TERMS_CHANGED);
}

TEST_F(TradeTest, SenderDisplacesOnlyItsOwnOldestOffers) {
  const proto::Action other_acceptance = offer_to_bob(carol, "offered_cash: 1");
  std::vector<proto::Action> acceptances(140);
  for (proto::Action& acceptance : acceptances) acceptance = offer_to_bob(alice, "offered_cash: 1");
  const std::size_t oldest_index = acceptances.size() - sender_offer_limit.offer_count;
  EXPECT_EQ(run_as(bob, acceptances[oldest_index - 1]), proto::RESULT_NO_SUCH_OFFER);
  EXPECT_EQ(run_as(bob, acceptances[oldest_index]), proto::RESULT_OK);
  EXPECT_EQ(run_as(bob, other_acceptance), proto::RESULT_OK);
}

TEST_F(TradeTest, FullRecipientRefusesAnOfferAndKeepsTheOthers) {
  for (std::uint64_t index = 0; index < recipient_offer_limit.offer_count; ++index) {
    proto::Object sender = make_character(ObjectId{100 + index}, make_pose(100, 100), 1);
    sender.set_layers(online_character_layers);
    add_object(sender);
    offer_to_bob(ObjectId{sender.id()}, "offered_cash: 1");
  }
  EXPECT_EQ(run_as(alice, bob, "offer_trade { offered_cash: 1 }"), proto::RESULT_LIMIT_EXCEEDED);
  EXPECT_EQ(get_bob_state().trade_offers(0).offerer(), 100U);
}

TEST_F(TradeTest, OfferToAFullRecipientDisplacesOneOfTheLargestSender) {
  const proto::Action earlier_acceptance = offer_to_bob(carol, "offered_cash: 1");
  for (std::uint64_t index = 1; index < recipient_offer_limit.offer_count; ++index) {
    proto::Object sender = make_character(ObjectId{100 + index / sender_offer_limit.offer_count},
                                          make_pose(100, 100), 1);
    sender.set_layers(online_character_layers);
    add_object(sender);
    offer_to_bob(ObjectId{sender.id()}, "offered_cash: 1");
  }
  const proto::Action acceptance = offer_to_bob(alice, "offered_cash: 1");
  EXPECT_EQ(run_as(ObjectId{101}, bob, "offer_trade { offered_cash: 1 }"),
            proto::RESULT_LIMIT_EXCEEDED);
  EXPECT_EQ(run_as(bob, acceptance), proto::RESULT_OK);
  EXPECT_EQ(run_as(bob, earlier_acceptance), proto::RESULT_OK);
}

TEST_F(TradeTest, LargeOnlyOffersAreNotDisplacedAndBlockNoSmallOne) {
  constexpr int sender_count = 40;
  for (std::uint64_t index = 1; index <= sender_count; ++index) {
    const ObjectId bag{1000 * index};
    proto::Object sender = make_character(ObjectId{100 + index}, make_pose(100, 100), 1);
    sender.set_layers(online_character_layers);
    add_object(sender);
    add_object(make_item(bag, ObjectId{sender.id()}, 1));
    if (index <= 3) merge_public_state(bag, fmt::format("name: '{}'", std::string(2300, 'x')));
    offer_to_bob(ObjectId{sender.id()}, fmt::format("offered_item: {}", to_number(bag)));
  }
  EXPECT_EQ(get_bob_state().trade_offers_size(), sender_count);
  merge_public_state(alice_item, fmt::format("name: '{}'", std::string(2900, 'x')));
  EXPECT_EQ(run_as(alice, bob, "offer_trade { offered_item: 10 }"), proto::RESULT_OK);
  EXPECT_EQ(get_bob_state().trade_offers_size(), sender_count + 1);
}

TEST_F(TradeTest, DeclinedSendersCannotBlockAnOfferAgain) {
  const auto fill_offers = [&] {
    for (std::uint64_t index = 1; index <= recipient_offer_limit.offer_count; ++index) {
      const ObjectId sender{100 + index};
      for (std::size_t byte_count = 2900;; byte_count = byte_count * 3 / 4) {
        merge_public_state(ObjectId{1000 * index},
                           fmt::format("name: '{}'", std::string(byte_count + 1, 'x')));
        const std::string action = fmt::format("offer_trade {{ offered_item: {} }}", 1000 * index);
        if (run_as(sender, bob, action) == proto::RESULT_OK) break;
        ASSERT_GT(byte_count, 0U);
      }
    }
    ASSERT_LE(get_bob_state().ByteSizeLong(), max_total_offer_byte_count + 256);
  };
  for (std::uint64_t index = 1; index <= recipient_offer_limit.offer_count; ++index) {
    proto::Object sender = make_character(ObjectId{100 + index}, make_pose(100, 100), 1);
    sender.set_layers(online_character_layers);
    add_object(sender);
    add_object(make_item(ObjectId{1000 * index}, ObjectId{sender.id()}, 1));
  }
  merge_public_state(alice_item, fmt::format("name: '{}'", std::string(2900, 'x')));
  fill_offers();
  ASSERT_EQ(run_as(alice, bob, "offer_trade { offered_item: 10 }"), proto::RESULT_LIMIT_EXCEEDED);

  const proto::ControllerState state = get_bob_state();
  for (const auto& offer : state.trade_offers()) {
    const std::string decline = fmt::format("decline_trade {{ offerer: {} offer_sequence: {} }}",
                                            offer.offerer(), offer.offer_sequence());
    EXPECT_EQ(run_as(bob, {}, decline), proto::RESULT_OK);
    EXPECT_EQ(run_as(bob, {}, decline), proto::RESULT_NO_SUCH_OFFER);
  }
  EXPECT_EQ(get_bob_state().trade_offers_size(), 0);
  fill_offers();
  const proto::Action acceptance = offer_to_bob(alice, "offered_item: 10");
  std::ignore = run_as(ObjectId{101}, bob, "offer_trade { offered_item: 1000 }");
  EXPECT_EQ(run_as(bob, acceptance), proto::RESULT_OK);
}

TEST_F(TradeTest, OfferOfARestrainedCharacterCannotBeAccepted) {
  const proto::Action acceptance = offer_to_bob(alice, "offered_cash: 1");
  merge_public_state(alice, "is_frozen: true");
  EXPECT_EQ(run_as(bob, acceptance), proto::RESULT_FROZEN);
  merge_public_state(alice, "is_frozen: false damage: 100");
  EXPECT_EQ(run_as(bob, acceptance), proto::RESULT_INCAPACITATED);
  merge_public_state(alice, "damage: 0");
  EXPECT_EQ(run_as(bob, acceptance), proto::RESULT_OK);
}

TEST_F(TradeTest, EitherSideOfASwapMayBeFull) {
  for (std::uint64_t index = 1; index < max_held_object_count; ++index)
    add_object(make_item(ObjectId{1000 + index}, bob, 1));
  EXPECT_EQ(run_as(bob, offer_to_bob(alice, "offered_item: 10 requested_item: 11")),
            proto::RESULT_OK);
  ASSERT_EQ(run_as(bob, alice, "offer_trade { offered_item: 10 requested_item: 11 }"),
            proto::RESULT_OK);
  EXPECT_EQ(
      run_as(alice, bob, fmt::format("accept_trade {{ offer_sequence: {} }}", last_sequence_)),
      proto::RESULT_OK);
}

TEST_F(TradeTest, FullHoldersSwapButGainNoItem) {
  std::uint64_t last_id = 1000;
  for (const ObjectId holder : {alice, bob}) {
    while (store_.get_held_ids(holder).size() < max_held_object_count)
      add_object(make_item(ObjectId{++last_id}, holder, 1));
  }
  EXPECT_EQ(run_as(bob, offer_to_bob(alice, "requested_item: 11")), proto::RESULT_LIMIT_EXCEEDED);
  EXPECT_EQ(run_as(bob, offer_to_bob(alice, "offered_item: 10")), proto::RESULT_LIMIT_EXCEEDED);
  EXPECT_EQ(run_as(bob, offer_to_bob(alice, "offered_item: 10 requested_item: 11")),
            proto::RESULT_OK);
}

TEST_F(TradeTest, ItemWithContentsIsNeitherSoldNorConsumed) {
  move_item(purse, alice);
  move_item(ring, alice_item);
  for (const ObjectId item : {alice_item, purse}) {
    merge_public_state(item, "healing: 1 price: 1");
    EXPECT_EQ(run_with_units(alice, shop, "sell", item, 1), proto::RESULT_WRONG_KIND);
    EXPECT_EQ(run_with_units(alice, {}, "consume", item, 1), proto::RESULT_WRONG_KIND);
    EXPECT_EQ(run_with_units(alice, bob, "treat", item, 1), proto::RESULT_WRONG_KIND);
  }
  run_rule(alice, [](Transaction& transaction) { transaction.mint(purse, 0, 1); });
  EXPECT_EQ(run_with_units(alice, {}, "consume", purse, 1), proto::RESULT_OK);
  EXPECT_EQ(get_balance(purse), 40);
}

TEST_F(TradeTest, LargeOffersOfOneSenderLeaveRoomAndAnOversizedOneIsRefused) {
  const auto fill_bag = [&](std::uint64_t first_id) {
    for (std::uint64_t id = first_id; id < first_id + 200; ++id) {
      add_object(make_item(ObjectId{id}, alice_item, 1));
    }
  };
  fill_bag(1000);
  for (int count = 0; count < 8; ++count) offer_bag();
  EXPECT_EQ(get_bob_state().trade_offers_size(), 1);
  fill_bag(2000);
  EXPECT_EQ(run_as(alice, bob, "offer_trade { offered_item: 10 }"), proto::RESULT_LIMIT_EXCEEDED);
}

TEST_F(TradeTest, OfferWithoutADigestCountsAsExpired) {
  const proto::Action acceptance = offer_bag();
  run_rule(bob, [](Transaction& transaction) { transaction.set_state(bob, proto::ServerState{}); });
  EXPECT_EQ(run_as(bob, acceptance), proto::RESULT_NO_SUCH_OFFER);
  run_rule(bob, remove_expired_offers);
  EXPECT_EQ(find_offer_expiry(store_.get(bob)), Duration::max());
}

TEST_F(TradeTest, ShopTradesOnlyOnTheExpectedTerms) {
  move_item(ring, shop);
  for (const char* name : {"buy", "sell"}) {
    const auto run_with_terms = [&](int price, const std::string& field) {
      return run_as(bob, shop,
                    fmt::format("{} {{ item: 21 expected {{ price: {} fields {{ {} }} }} }}", name,
                                price, field));
    };
    EXPECT_EQ(run_with_terms(8, "name: 'carats' value { number: 24 }"),
              proto::RESULT_TERMS_CHANGED);
    EXPECT_EQ(run_with_terms(9, "name: 'carats' value { number: 1 }"), proto::RESULT_TERMS_CHANGED);
    EXPECT_EQ(run_with_terms(9, "name: 'carats' value { number: 24 }"), proto::RESULT_OK);
  }
  EXPECT_EQ(run_as(bob, shop,
                   "buy { item: 21 expected { price: 9 fields { name: 'is_fake' value { boolean: "
                   "true } } } }"),
            proto::RESULT_OK)
      << "the result must not reveal a server field";
}

}  // namespace
}  // namespace nimbara::game
