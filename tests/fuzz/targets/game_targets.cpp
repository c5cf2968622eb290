// The actions of players, through the game's rules.
#include "tests/fuzz/targets/support.h"
#include "tests/unit/game/roleplay_fixture.h"

namespace nimbara::fuzz {
namespace {

class RulesHarness final : public game::RoleplayFixture {
 public:
  // `control` selects the actor. Returns whether the action succeeded.
  bool run_step(const Step& step) {
    const ObjectId actor{1U + step.control % 3U};
    const std::map<ObjectId, std::string> objects_before = serialize_objects();
    const game::ParsedAction parsed =
        game::parse_action(actor, step.payload, /*is_privileged=*/true);
    if (run_parsed(actor, parsed) == proto::RESULT_OK) {
      deliver_pending_messages();
      return true;
    }
    NIMBARA_CHECK(serialize_objects() == objects_before, "the refused action {} changed an object",
                  parsed.action.ShortDebugString());
    return false;
  }

 private:
  void TestBody() override {}

  // As the log does, returns a message whose target is absent or held. A returned message that its
  // sender can't take stays in the log, and so leaves this store.
  void deliver_pending_messages() {
    while (!store_.get_messages().empty()) {
      const MessageId id = store_.get_messages().begin()->first;
      proto::Message message = *store_.get_messages().begin()->second;
      const Object* target = store_.find(ObjectId{message.target()});
      if (target != nullptr && target->is_root()) {
        run_rule(target->id, [&](game::Transaction& transaction) {
          if (transaction.try_apply_rule([&] { game::receive_message(transaction, id); }) ==
              proto::RESULT_OK)
            return;
          NIMBARA_CHECK(message.is_returned(), "message {} is neither consumed nor returned",
                        message.id());
          store_.erase_message(id);
        });
        continue;
      }
      store_.erase_message(id);
      if (message.is_returned()) continue;
      const std::uint64_t sender = message.sender();
      message.set_sender(message.target());
      message.set_target(sender);
      message.set_is_returned(true);
      store_.put_message(std::make_shared<const proto::Message>(message));
    }
  }

  [[nodiscard]] std::map<ObjectId, std::string> serialize_objects() const {
    std::map<ObjectId, std::string> objects;
    for (const Object& object : store_.get_elements()) {
      if (object.id != ObjectId{}) objects[object.id] = to_proto(object).SerializeAsString();
    }
    return objects;
  }
};

bool run_actions(const Input& input) {
  RulesHarness harness;
  bool is_accepted = true;
  for (const Step& step : input) is_accepted &= harness.run_step(step);
  return is_accepted;
}

std::vector<Input> make_action_seeds() {
  const auto make_action = make_step<proto::Action>;
  const std::uint64_t first_id = to_number(make_object_id(ShardId{}, SessionId{2}, 1));
  return {
      {make_action(0, "target: 4 mount {}"), make_action(1, "target: 3 grapple {}"),
       make_action(0, "target: 5 attach_object { parent: 4 }"),
       make_action(0, "teleport { position { x: 400000 y: 400000 } }"),
       make_action(0, "dismount {}"), make_action(0, "target: 4 delete_object {}")},
      {make_action(0, "target: 8 take { item: 13 }"), make_action(0, "target: 7 buy { item: 12 }"),
       make_action(0, "target: 2 offer_trade { offered_item: 10 requested_item: 11 }"),
       make_action(1, "target: 1 accept_trade { offer_sequence: 3 }"),
       make_action(0, "target: 3 remote_give { item: 13 }")},
      {make_action(0, "target: 9 set_route { speed_mm_per_s: 9 waypoints { x: 1 } }"),
       make_action(0, "create_object { kind: KIND_DOOR pose {} public_state { name: 'a' } }")},
      {make_action(0, "create_object { type_name: 'bread' quantity: 9 }"),
       make_action(0, fmt::format("split_stack {{ item: {} quantity: 2 }}", first_id)),
       make_action(
           0, fmt::format("merge_stacks {{ source: {} destination: {} }}", first_id + 1, first_id)),
       make_action(0, fmt::format("target: 2 treat {{ item: {} }}", first_id)),
       make_action(0, "join_channel { name: 'radio' }"),
       make_action(0, "chat { text: '/me waves' channel: 'radio' }")},
      {make_action(
           0,
           "create_object { kind: KIND_ITEM public_state { lock_name: 'a' weapon_damage: 100 } }"),
       make_action(0,
                   "create_object { kind: KIND_PROP pose { position { x: 409600 y: 409600 } } "
                   "public_state { lock_name: 'a' destination { instance: 0 } } }"),
       make_action(0, fmt::format("target: 2 attack {{ item: {} }}", first_id)),
       make_action(2, fmt::format("target: {} enter {{}}", first_id + 1)),
       make_action(0, fmt::format("target: {} lock {{}}", first_id + 1))},
      {make_action(
           0, "target: 8 staff { staff_name: 'a' reason: 'b' restore { recipient: 2 item: 13 } }"),
       make_action(0,
                   "target: 2 staff { staff_name: 'a' reason: 'b' mint { type_name: 'water' } }"),
       make_action(
           0, "target: 2 staff { staff_name: 'a' reason: 'b' ban { expiry_wall_time_us: 1 } }")}};
}

}  // namespace

std::vector<Target> list_game_targets() {
  return {{"action", proto::Action::descriptor(), run_actions, make_action_seeds}};
}

}  // namespace nimbara::fuzz
