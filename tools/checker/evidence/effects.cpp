#include "tools/checker/evidence/effects.h"

#include <algorithm>

namespace nimbara::bench {
namespace {

using Operation = proto::Operation;

// A client chooses the amounts of a refused action, so the sum wraps instead of overflowing.
template <typename Key>
void add_change(std::map<Key, std::int64_t>& changes, const Key& key, std::int64_t amount) {
  if (amount == 0) return;
  std::int64_t& change = changes[key];
  change = static_cast<std::int64_t>(static_cast<std::uint64_t>(change) + amount);
  if (change == 0) changes.erase(key);
}

ChatMessage read_chat_message(const proto::Event& event) {
  ChatMessage message{.channel = event.channel(),
                      .receiver = ObjectId{event.character()},
                      .instance = InstanceId{event.area().instance()},
                      .center = read_vector(event.area().center()),
                      .radius = event.area().radius()};
  proto::Value payload;
  payload.ParseFromString(event.payload());
  for (const proto::Field& field : payload.table().fields()) {
    if (field.name() == "is_emote" && field.value().boolean()) message.text.insert(0, emote_prefix);
    if (field.name() == "name") message.speaker_name = field.value().text();
    if (field.name() == "text") message.text += field.value().text();
  }
  return message;
}

class EffectSummarizer {
 public:
  EffectSummarizer(ObjectId actor, const SnapshotLookup& find_snapshot)
      : actor_(actor), find_snapshot_(find_snapshot) {}

  void add_operation(const Operation& operation) {
    switch (operation.type_case()) {
      case Operation::kCreate:
        return add_creation(operation.create().object());
      case Operation::kDeleteObject:
        return add_deletion(ObjectId{operation.delete_object().object()});
      case Operation::kUpdate:
        return add_update(operation.update());
      case Operation::kTransfer: {
        const Operation::Transfer& transfer = operation.transfer();
        add_amounts(ObjectId{transfer.source()}, -transfer.balance(), -transfer.quantity());
        return add_amounts(ObjectId{transfer.destination()}, transfer.balance(),
                           transfer.quantity());
      }
      case Operation::kMint:
        return add_amounts(ObjectId{operation.mint().object()}, operation.mint().balance(),
                           operation.mint().quantity());
      case Operation::kMoveItem:
        return move_item(ObjectId{operation.move_item().item()},
                         ObjectId{operation.move_item().destination()});
      case Operation::kLink:
        return add_link(operation.link(), effects_.added_links);
      case Operation::kUnlink:
        return add_link(operation.unlink(), effects_.removed_links);
      case Operation::kSendMessage:
        return add_message(operation.send_message());
      default:
        break;
    }
  }

  Effects take_effects() && {
    for (const auto& [id, stack] : stacks_) {
      const SavedDetails& before = *find_snapshot_(id).details;
      effects_.add_units(before.holder, before.data, -get_unit_count(before.data.quantity()));
      effects_.add_units(stack.holder, *stack.data, get_unit_count(stack.quantity));
      const std::int64_t quantity_change = stack.quantity - before.data.quantity();
      if (!before.is_present || quantity_change == 0) continue;
      if (before.holder == ObjectId{}) effects_.changed_roots.insert(id);
      if (stack.holder != ObjectId{}) effects_.stacks.quantity_changes[id] = quantity_change;
    }
    return std::move(effects_);
  }

 private:
  // An object after the operations so far.
  struct Stack {
    const proto::ObjectData* data = nullptr;
    ObjectId holder{};  // 0 for a root, and after a deletion.
    std::int64_t quantity = 0;
  };

  Stack& edit_stack(ObjectId id) {
    const SavedDetails& details = *find_snapshot_(id).details;
    return stacks_.try_emplace(id, Stack{&details.data, details.holder, details.data.quantity()})
        .first->second;
  }

  static void add_link(const Operation::Link& link,
                       std::set<std::pair<ObjectId, ObjectId>>& links) {
    links.insert(make_link(ObjectId{link.first()}, ObjectId{link.second()}));
  }

  void add_creation(const proto::Object& object) {
    ++effects_.stacks.created_count;
    if (object.holder() == 0) effects_.has_created_root = true;
    effects_.add_balance(ObjectId{object.id()}, object.data().balance());
    stacks_[ObjectId{object.id()}] = {&object.data(), ObjectId{object.holder()},
                                      object.data().quantity()};
  }

  void add_deletion(ObjectId id) {
    const proto::ObjectData& data = find_snapshot_(id).details->data;
    effects_.stacks.deleted_ids.insert(id);
    if (!data.unique_key().empty()) effects_.deleted_keys.insert(data.unique_key());
    effects_.balance_changes.erase(id);
    effects_.add_balance(id, -data.balance());
    if (std::exchange(edit_stack(id).holder, {}) == ObjectId{}) effects_.changed_roots.insert(id);
  }

  void add_amounts(ObjectId id, std::int64_t balance, std::int64_t quantity) {
    effects_.add_balance(id, balance);
    if (quantity != 0) edit_stack(id).quantity += quantity;
  }

  void move_item(ObjectId item, ObjectId destination) {
    edit_stack(item).holder = effects_.stacks.item_destinations[item] = destination;
  }

  void add_update(const Operation::Update& update) {
    const ObjectId id{update.object()};
    const ObjectSnapshot before = find_snapshot_(id);
    if (update.has_pose() && id == actor_) {
      effects_.set_actor_destination(before, InstanceId{update.pose().instance()},
                                     read_vector(update.pose().position()));
    }
    if (proto::PublicState state;
        update.has_public_state() && state.ParseFromString(update.public_state())) {
      const proto::PublicState& previous = before.details->public_state;
      if (state.is_open() != previous.is_open()) effects_.toggled_doors.insert(id);
      if (state.is_locked() != previous.is_locked()) effects_.toggled_locks.insert(id);
      effects_.damage_changes.erase(id);
      effects_.add_damage(id, std::int64_t{state.damage()} - previous.damage());
    }
    if (proto::ControllerState state;
        update.has_controller_state() && state.ParseFromString(update.controller_state())) {
      std::vector<std::string> channels;
      std::ranges::set_symmetric_difference(state.channels(),
                                            before.details->parse_controller_state().channels(),
                                            std::back_inserter(channels));
      for (std::string& channel : channels)
        effects_.toggled_memberships.emplace(id, std::move(channel));
    }
  }

  void add_message(const Operation::SendMessage& send) {
    const ObjectId target{send.target()};
    effects_.add_payment(ObjectId{send.sender()}, target, send.amount());
    for (const std::uint64_t item : send.items()) move_item(ObjectId{item}, target);
    proto::MessagePayload payload;
    if (payload.ParseFromString(send.payload())) {
      effects_.add_damage(target, -payload.health_change().amount());
    }
  }

  ObjectId actor_;
  const SnapshotLookup& find_snapshot_;
  Effects effects_;
  std::map<ObjectId, Stack> stacks_;
};

}  // namespace

void Effects::add_balance(ObjectId id, std::int64_t amount) {
  add_change(balance_changes, id, amount);
}

void Effects::add_payment(ObjectId payer, ObjectId payee, std::int64_t amount) {
  add_balance(payer, -amount);
  add_balance(payee, amount);
}

void Effects::add_units(ObjectId holder, const proto::ObjectData& item, std::int64_t unit_count) {
  if (holder == ObjectId{}) return;
  add_change(unit_changes, {holder, item.public_state() + item.controller_state()}, unit_count);
}

void Effects::add_damage(ObjectId character, std::int64_t amount) {
  add_change(damage_changes, character, amount);
}

void Effects::set_actor_destination(const ObjectSnapshot& actor, InstanceId instance,
                                    Vector3 position) {
  actor_destination.reset();
  if (instance != actor.details->instance || position != actor.position) {
    actor_destination = {instance, position};
  }
}

Effects summarize_effects(const proto::Transaction& transaction,
                          const SnapshotLookup& find_snapshot) {
  EffectSummarizer summarizer(ObjectId{transaction.actor()}, find_snapshot);
  for (const Operation& operation : transaction.operations()) summarizer.add_operation(operation);
  Effects effects = std::move(summarizer).take_effects();
  for (const proto::Event& event : transaction.events()) {
    if (event.name() == "chat") effects.chat_messages.push_back(read_chat_message(event));
  }
  return effects;
}

}  // namespace nimbara::bench
