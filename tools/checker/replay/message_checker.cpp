#include "tools/checker/replay/message_checker.h"

#include <algorithm>
#include <utility>

namespace nimbara::bench {
namespace {

// From docs/reference/limits.md.
constexpr std::size_t max_root_byte_count = std::size_t{8} << 20U;
constexpr std::size_t object_overhead_byte_count = 128;
constexpr std::size_t max_rerouted_message_count = 1'024;
// From docs/internals/users.md.
constexpr std::uint64_t user_directory_target = std::uint64_t{1} << 28U;

}  // namespace

using enum Promise;

void MessageChecker::send_message(const proto::Operation::SendMessage& send) {
  if (send.amount() < 0)
    throw InvalidOperation{item_conservation, "a message's amount is negative"};
  editor_.claim_id(send.id());
  editor_.add_amounts(send.sender(), -send.amount(), 0);
  proto::Message& message = state_.shard->messages[send.id()];
  message.set_id(send.id());
  message.set_sender(send.sender());
  message.set_target(send.target());
  message.set_amount(send.amount());
  message.set_payload(send.payload());
  if (state_.shard->rules_version >= 6) {
    message.set_sender_epoch(
        to_number(state_.objects[state_.find_present_object(send.sender())].epoch));
  }
  state_.timeline.message_transits[send.id()] = {
      ObjectId{send.sender()},
      ObjectId{send.target()},
      {state_.time, Instant::max()},
      {{state_.shard->id, {state_.time, Instant::max()}}}};
  for (const std::uint64_t item : send.items()) {
    editor_.detach_item(item, send.sender());
    editor_.pack_object(item, message);
  }
}

void MessageChecker::consume_message(const proto::Operation::ConsumeMessage& consume) {
  const auto entry = state_.shard->messages.find(consume.id());
  if (entry == state_.shard->messages.end()) {
    throw InvalidOperation{no_duplicate, fmt::format("message {} is not in transit", consume.id())};
  }
  if (entry->second.has_loan()) return loans_.consume_loan(entry->second, consume.is_refused());
  editor_.edit_object(entry->second.target());
  if (consume.is_refused()) {
    if (entry->second.is_returned() && !may_exceed_target_limit(entry->second)) {
      throw InvalidOperation{item_conservation, "a returned message is refused below every limit"};
    }
    return return_message(entry->second);
  }
  const proto::Message message = std::move(state_.shard->messages.extract(entry).mapped());
  state_.timeline.message_transits[message.id()].period.end = state_.time;
  editor_.add_amounts(message.target(), message.amount(), 0);
  for (const proto::Object& item : message.items()) {
    fences_.check_tick(editor_.load_object(item));
    editor_.attach_item(item.id(), item.holder() == 0 ? message.target() : item.holder());
  }
}

// Forwards or returns each message whose target is not a root of the current shard.
void MessageChecker::route_messages() {
  defer_long_queues();
  for (auto entry = state_.shard->messages.begin(); entry != state_.shard->messages.end();) {
    proto::Message& message = (entry++)->second;
    if (state_.shard->deferred_messages.contains({message.id(), message.target()})) continue;
    route_message(message, std::ranges::count(state_.sealed_roots, ObjectId{message.target()}) > 0);
  }
}

void MessageChecker::route_message(proto::Message& message, bool may_forward,
                                   std::optional<ShardId> target_shard) {
  const ObjectNumber target = state_.find_present_object(message.target());
  const bool is_deliverable =
      target != no_object && state_.objects[target].details->holder == ObjectId{};
  std::optional<ShardId> destination =
      target == no_object ? find_forwarding_shard(message) : std::nullopt;
  const auto transit = state_.timeline.message_transits.find(message.id());
  const bool has_transit = transit != state_.timeline.message_transits.end();
  if (has_transit) transit->second.is_returned = message.is_returned();
  if (!destination) {
    if (is_deliverable || message.is_returned() || awaits_user_directory(message)) return;
    return_message(message);
    return route_message(message, /*may_forward=*/false);
  }
  if (!may_forward && (!message.has_loan() || message.is_returned()) &&
      state_.shard->rules_version >= 4) {
    state_.shard->deferred_messages.emplace(message.id(), message.target());
    return;
  }
  if (target_shard) destination = target_shard;
  if (has_transit) transit->second.stays.push_back({*destination, {state_.time, Instant::max()}});
  for (const proto::Object& item : message.items()) {
    state_.record_remote_key(ObjectId{item.id()}, item.data().unique_key());
  }
  if (message.has_loan()) message.mutable_loan()->clear_next_shard();
  proto::ForwardedMessage forwarded;
  *forwarded.mutable_message() = std::move(state_.shard->messages.extract(message.id()).mapped());
  state_.append_to_outbox(*destination, std::move(forwarded));
}

bool MessageChecker::awaits_user_directory(const proto::Message& message) const {
  proto::MessagePayload payload;
  return message.target() == user_directory_target && state_.shard->id == ShardId{} &&
         state_.shard->rules_version >= 6 && message.amount() == 0 && message.items().empty() &&
         payload.ParseFromString(message.payload()) && payload.has_staff();
}

void MessageChecker::redirect_message(const proto::ChangeUser& change) {
  if (change.message() == 0) return;
  const auto entry = state_.shard->messages.find(change.message());
  if (entry == state_.shard->messages.end() || !awaits_user_directory(entry->second)) {
    return state_.report({no_duplicate}, "message {} does not wait for the user directory",
                         change.message());
  }
  entry->second.set_target(change.message_target());
  entry->second.set_payload(change.message_payload());
  state_.shard->deferred_messages.erase({change.message(), user_directory_target});
  if (const auto transit = state_.timeline.message_transits.find(change.message());
      transit != state_.timeline.message_transits.end()) {
    transit->second.target = ObjectId{change.message_target()};
  }
  route_message(entry->second, /*may_forward=*/false);
}

// Returns the shard to try next for a target that the current one doesn't have.
std::optional<ShardId> MessageChecker::find_forwarding_shard(const proto::Message& message) const {
  if (message.loan().has_next_shard() && state_.is_other_shard(message.loan().next_shard())) {
    return ShardId{message.loan().next_shard()};
  }
  if (message.has_loan() && !message.is_returned() && state_.shard->rules_version >= 4)
    return std::nullopt;
  const ObjectId target{message.target()};
  const auto tombstone = state_.shard->tombstones.find(target);
  if (tombstone != state_.shard->tombstones.end()) {
    if (!tombstone->second.has_destination_shard()) return std::nullopt;
    return ShardId{tombstone->second.destination_shard()};
  }
  const ShardId origin = get_allocating_shard(target);
  return state_.is_other_shard(to_number(origin)) ? std::optional{origin} : std::nullopt;
}

bool MessageChecker::may_exceed_target_limit(const proto::Message& message) const {
  const ObjectNumber target = state_.find_present_object(message.target());
  if (state_.objects[target].details->data.balance() > INT64_MAX - message.amount()) return true;
  std::size_t byte_count = message.ByteSizeLong();
  std::vector<ObjectNumber> numbers = state_.collect_group(target);
  for (std::size_t index = 0; index < numbers.size(); ++index) {
    const SavedDetails& details = *state_.objects[numbers[index]].details;
    byte_count += details.data.ByteSizeLong();
    for (const ObjectId id : details.held_ids) numbers.push_back(state_.timeline.find_object(id));
  }
  return byte_count + (numbers.size() + message.items().size()) * object_overhead_byte_count >
         max_root_byte_count;
}

void MessageChecker::defer_long_queues() {
  const std::set<ObjectId> roots = std::exchange(state_.removed_roots, {});
  if (roots.empty() || state_.shard->rules_version < 3) return;
  std::vector<std::pair<std::uint64_t, std::uint64_t>> keys;
  for (const auto& [id, message] : state_.shard->messages) {
    if (!roots.contains(ObjectId{message.target()})) continue;
    state_.shard->deferred_messages.erase(keys.emplace_back(id, message.target()));
  }
  if (keys.size() > max_rerouted_message_count)
    state_.shard->deferred_messages.insert(keys.begin(), keys.end());
}

void MessageChecker::recover_messages(const proto::RecoverMessages& recovery) {
  std::vector<std::uint64_t>& accounts = state_.shard->recovery_accounts;
  if (recovery.has_new_account()) {
    google::protobuf::RepeatedPtrField<proto::Object> objects;
    proto::Object& account = *objects.Add();
    account.set_id(to_number(make_object_id(state_.shard->id, {}, state_.shard->last_counter + 1)));
    account.mutable_data()->set_kind(recovery.new_account().kind());
    account.mutable_data()->set_public_state(recovery.new_account().public_state());
    accounts.push_back(account.id());
    versions_.begin_log_batch();
    editor_.load_initial_objects(objects);
  }
  for (const std::uint64_t id : recovery.messages()) {
    const auto entry = state_.shard->messages.find(id);
    if (entry == state_.shard->messages.end()) continue;
    proto::Message& message = entry->second;
    const ObjectNumber target = state_.find_present_object(message.target());
    if (target != no_object && state_.objects[target].details->holder == ObjectId{}) continue;
    state_.shard->deferred_messages.erase({id, message.target()});
    if (!message.is_returned() || find_forwarding_shard(message)) {
      const auto route = std::ranges::find(recovery.routes(), message.target(),
                                           &proto::RecoverMessages::Route::target);
      const bool has_route =
          route != recovery.routes().end() && state_.is_other_shard(route->shard());
      route_message(message, /*may_forward=*/true,
                    has_route ? std::optional{ShardId{route->shard()}} : std::nullopt);
    } else if (message.amount() == 0 && message.items().empty()) {
      state_.timeline.message_transits[id].period.end = state_.time;
      state_.shard->messages.erase(entry);
    } else {
      message.set_target(accounts.empty() ? 0 : accounts.back());
      message.set_is_recovered(true);
      route_message(message, /*may_forward=*/true);
    }
  }
}

}  // namespace nimbara::bench
