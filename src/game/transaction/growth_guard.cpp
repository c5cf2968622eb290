#include "game/transaction/growth_guard.h"

#include <fmt/core.h>

#include <algorithm>

#include "game/transaction/objects.h"
#include "protocol/game.pb.h"
#include "protocol/peer.pb.h"

namespace nimbara::game {
namespace {

using Operation = proto::Operation;

// In a full shard a root's own state may still grow by this much at once, as at a login or a ban.
constexpr std::size_t max_routine_growth_byte_count = 1'024;

std::size_t subtract_saturated(std::size_t minuend, std::size_t subtrahend) {
  return minuend - std::min(minuend, subtrahend);
}

std::size_t get_growth(const proto::ObjectData& data, const Operation::Update& update) {
  const std::size_t replaced_byte_count =
      (update.has_public_state() ? data.public_state().size() : 0) +
      (update.has_controller_state() ? data.controller_state().size() : 0) +
      (update.has_server_state() ? data.server_state().size() : 0);
  return subtract_saturated(update.public_state().size() + update.controller_state().size() +
                                update.server_state().size(),
                            replaced_byte_count);
}

// Omits what logins, bans, health and movement change, and what a failed handler leaves.
std::size_t measure_custom_state(const proto::ObjectData& data) {
  proto::ControllerState state = get_controller_state(data);
  state.clear_access();
  state.clear_user();
  state.clear_spectated();
  state.mutable_fields()->MergeFrom(get_public_state(data).fields());
  state.mutable_fields()->MergeFrom(get_server_state(data).fields());
  return state.ByteSizeLong();
}

// The allowance ends at the next multiple of its size, so repeated actions and handlers
// share it. Only they can enlarge the custom state without end.
bool is_within_allowance(proto::ObjectData data, const Operation::Update& update) {
  const std::size_t block_index = measure_custom_state(data) / max_routine_growth_byte_count;
  if (update.has_public_state()) data.set_public_state(update.public_state());
  if (update.has_controller_state()) data.set_controller_state(update.controller_state());
  if (update.has_server_state()) data.set_server_state(update.server_state());
  return measure_custom_state(data) / max_routine_growth_byte_count <= block_index;
}

std::size_t measure_without_failures(const std::string& server_state) {
  proto::ServerState state;
  if (!state.ParseFromString(server_state)) return server_state.size();
  state.clear_presence();
  state.clear_zone_change_poses();
  state.mutable_script()->clear_failed_calls();
  auto& timers = *state.mutable_script()->mutable_timers();
  timers.erase(std::remove_if(timers.begin(), timers.end(),
                              [](const auto& timer) { return timer.error_count() > 0; }),
               timers.end());
  return state.ByteSizeLong();
}

// Returns whether `update` grows only by kept calls, presence changes and failed timers, which have
// their own limits. A refusal of it would lose the call, or block the root's other handlers.
bool is_failure_record(const ObjectStore& store, const Operation::Update& update) {
  const Object* object = store.find(ObjectId{update.object()});
  return object != nullptr && !update.has_public_state() && !update.has_controller_state() &&
         measure_without_failures(update.server_state()) <=
             measure_without_failures(object->data->server_state());
}

}  // namespace

std::size_t measure_with_contents(const ObjectStore& store, ObjectId id) {
  std::size_t byte_count = estimate_byte_count(*store.get(id).data);
  for (const ObjectId held_id : store.get_held_ids(id)) {
    byte_count += measure_with_contents(store, held_id);
  }
  return byte_count;
}

bool GrowthGuard::admit_operation(const Operation& operation, const proto::Transaction& record) {
  const bool is_in_action = record.action_sequence() != 0;
  switch (operation.type_case()) {
    case Operation::kCreate: {
      if (is_returning_goods_) return true;
      const proto::Object& object = operation.create().object();
      return !is_state_full() &&
             (operation.create().is_sent() ||
              reserve_bytes(ObjectId{object.holder()}, estimate_byte_count(object.data())));
    }
    case Operation::kUpdate:
      return admit_update(operation.update(), is_in_action || !record.handler().empty()) ||
             (!is_in_action && is_failure_record(store_, operation.update()));
    case Operation::kMoveItem:
      return admit_move(operation.move_item());
    case Operation::kLink:
      return admit_link(operation.link());
    case Operation::kSendMessage:
      return admit_sending(operation.send_message());
    case Operation::kConsumeMessage:
      return admit_consumption(operation.consume_message());
    default:
      return true;
  }
}

std::string GrowthGuard::describe_limit(const Operation& operation) const {
  if (operation.has_send_message()) {
    return fmt::format("the {} has reached its limit of pending messages",
                       restrictions_->is_message_backlog_full() ? "shard" : "sender");
  }
  if (is_state_full() && (operation.has_create() || operation.has_update()))
    return "the shard has reached the limit of its total size";
  return fmt::format(
      "an object with its contents would exceed the limit of {} bytes, or its coupled group that "
      "of {} bytes",
      max_root_byte_count, max_group_byte_count);
}

void GrowthGuard::discard_measurements() {
  measured_roots_.clear();
  free_byte_count_ = max_root_byte_count;
}

// The limit on state sections bounds a root's own state.
bool GrowthGuard::admit_update(const Operation::Update& update, bool shares_allowance) {
  const Object* object = store_.find(ObjectId{update.object()});
  const std::size_t growth = object == nullptr ? 0 : get_growth(*object->data, update);
  if (growth == 0) return true;
  if (object->is_root()) {
    return !is_state_full() || (growth <= max_routine_growth_byte_count &&
                                (!shares_allowance || is_within_allowance(*object->data, update)));
  }
  return !is_state_full() && reserve_bytes(object->holder, growth);
}

bool GrowthGuard::admit_move(const Operation::MoveItem& move) {
  const Object* source = find_root(move.item());
  return source == nullptr || source == find_root(move.destination()) ||
         reserve_bytes(ObjectId{move.destination()},
                       measure_with_contents(store_, ObjectId{move.item()}));
}

// A pending link was admitted when it was saved, and its groups are locked until it is made.
bool GrowthGuard::admit_link(const Operation::Link& link) {
  discard_measurements();
  const Object* first = find_root(link.first());
  const Object* second = find_root(link.second());
  return first == nullptr || second == nullptr ||
         std::ranges::binary_search(store_.collect_group(*first), second->id) ||
         measure_group(*first) + measure_group(*second) <= max_group_byte_count ||
         std::ranges::count(get_server_state(*first->data).pending_links(), link.second()) > 0;
}

// Staff must be able to act on whatever has filled the backlog.
bool GrowthGuard::admit_sending(const Operation::SendMessage& send) const {
  if (restrictions_ == nullptr) return true;
  const auto& blocked_senders = restrictions_->blocked_senders();
  if (!restrictions_->is_message_backlog_full() &&
      !std::binary_search(blocked_senders.begin(), blocked_senders.end(), send.sender())) {
    return true;
  }
  proto::MessagePayload payload;
  if (!payload.ParseFromString(send.payload())) return false;
  // A script's command counts like its other messages, until its target forwards it.
  const proto::MessagePayload::Staff& staff = payload.staff();
  if (staff.actor() == 0 && staff.has_command()) return staff.target() == send.sender();
  return payload.has_staff();
}

bool GrowthGuard::admit_consumption(const Operation::ConsumeMessage& consume) {
  const auto entry = store_.get_messages().find(MessageId{consume.id()});
  if (consume.is_refused() || entry == store_.get_messages().end()) return true;
  const proto::Message& message = *entry->second;
  const ObjectId target{message.target()};
  proto::MessagePayload payload;
  is_returning_goods_ = payload.ParseFromString(message.payload()) &&
                        payload.staff().command().has_restore() && !payload.staff().is_delivery();
  // A message of an earlier release may exceed the limit alone.
  const bool is_first_recovery = message.is_recovered() && store_.get_held_ids(target).empty();
  if (message.items().empty() || message.has_loan() || is_first_recovery) return true;
  std::size_t byte_count = 0;
  for (const proto::Object& item : message.items()) byte_count += estimate_byte_count(item.data());
  return reserve_bytes(target, byte_count);
}

bool GrowthGuard::reserve_bytes(ObjectId holder, std::size_t byte_count) {
  const Object* root = find_root(to_number(holder));
  if (root == nullptr) return true;
  if (byte_count > free_byte_count_) discard_measurements();
  if (measured_roots_.insert(root->id).second) {
    const std::size_t group_byte_count = root->data->links().empty() ? 0 : measure_group(*root);
    free_byte_count_ = std::min(
        {free_byte_count_, subtract_saturated(max_group_byte_count, group_byte_count),
         subtract_saturated(max_root_byte_count, measure_with_contents(store_, root->id))});
  }
  if (byte_count > free_byte_count_) return false;
  free_byte_count_ -= byte_count;
  return true;
}

std::size_t GrowthGuard::measure_group(const Object& root) const {
  std::size_t byte_count = 0;
  for (const ObjectId id : store_.collect_group(root))
    byte_count += measure_with_contents(store_, id);
  return byte_count;
}

const Object* GrowthGuard::find_root(std::uint64_t id) const {
  const Object* object = store_.find(ObjectId{id});
  return object == nullptr ? nullptr : &store_.get_root(*object);
}

bool GrowthGuard::is_state_full() const {
  return restrictions_ != nullptr && restrictions_->is_state_full();
}

}  // namespace nimbara::game
