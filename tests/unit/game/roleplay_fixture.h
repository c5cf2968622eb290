// RulesFixture with item types, channels, and the delivery of messages.
#pragma once

#include <gmock/gmock.h>

#include "game/actions/messages.h"
#include "tests/unit/game/rules_fixture.h"

namespace nimbara::game {

class RoleplayFixture : public RulesFixture {
 protected:
  RoleplayFixture() {
    proto::Content content;
    const char* text = R"(
      types { name: "bread" kind: KIND_ITEM version: 3 max_stack_size: 10
              public_state { price: 2 healing: 5 } }
      types { name: "water" kind: KIND_ITEM max_stack_size: 10 }
      types { name: "pistol" kind: KIND_ITEM
              public_state { weapon_damage: 60 weapon_range_mm: 30000 } }
      types { name: "bank" kind: KIND_ACCOUNT }
      types { name: "character" kind: KIND_PLAYER_CHARACTER }
      instances { id: 2 name: "jail" }
      channels { name: "radio" is_open: true }
      channels { name: "police" })";
    NIMBARA_CHECK(google::protobuf::TextFormat::ParseFromString(text, &content), "bad content");
    content_ = Content(content);
  }

  ObjectId create_item(ObjectId holder, const std::string& type_name, std::int64_t quantity = 1) {
    EXPECT_EQ(run_as(carol, holder,
                     fmt::format("create_object {{ type_name: '{}' quantity: {} }}", type_name,
                                 quantity)),
              proto::RESULT_OK);
    return created_id_;
  }

  // `name` is an action whose argument is an Action.Item.
  proto::ResultCode run_with_units(ObjectId actor, ObjectId target, const std::string& name,
                                   ObjectId item, std::int64_t quantity) {
    return run_as(actor, target,
                  fmt::format("{} {{ item: {} quantity: {} }}", name, to_number(item), quantity));
  }

  void run_rule(ObjectId actor, const std::function<void(Transaction&)>& rule) {
    Transaction transaction = begin_transaction(actor);
    rule(transaction);
    writer_.last_counter = transaction.get_editor().get_last_counter();
    events_.MergeFrom(transaction.get_record().events());
  }

  // `text` is a PublicState in Protobuf text format.
  void merge_public_state(ObjectId id, const std::string& text) {
    proto::PublicState state = get_state(id);
    ASSERT_TRUE(google::protobuf::TextFormat::MergeFromString(text, &state));
    run_rule(id, [&](Transaction& transaction) { transaction.set_state(id, state); });
  }

  // Also those that the deliveries send.
  void deliver_messages() {
    while (!store_.get_messages().empty()) {
      const auto [id, message] = *store_.get_messages().begin();
      run_rule(ObjectId{message->target()},
               [id = id](Transaction& transaction) { receive_message(transaction, id); });
    }
  }

  [[nodiscard]] proto::PublicState get_state(ObjectId id) const {
    return get_public_state(*store_.get(id).data);
  }
  // Returns the sizes of the holder's stacks of the type, in the order of their ids.
  [[nodiscard]] std::vector<std::int64_t> get_stack_sizes(ObjectId holder,
                                                          const std::string& type_name) const {
    std::vector<std::int64_t> sizes;
    for (const ObjectId id : store_.get_held_ids(holder)) {
      if (get_state(id).type_name() == type_name) sizes.push_back(store_.get(id).data->quantity());
    }
    return sizes;
  }
  // Returns a field of the last event's payload.
  [[nodiscard]] proto::Value get_event_field(const std::string& name) const {
    proto::Value payload;
    EXPECT_TRUE(!events_.empty() && payload.ParseFromString(events_.rbegin()->payload()));
    for (const proto::Field& field : payload.table().fields()) {
      if (field.name() == name) return field.value();
    }
    ADD_FAILURE() << "the event has no field " << name;
    return {};
  }
};

}  // namespace nimbara::game
