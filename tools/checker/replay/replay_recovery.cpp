// Messages that neither their target nor their sender can take.
#include "tools/checker/replay/replay.h"

namespace nimbara::bench {
namespace {

// From docs/limits.md.
constexpr std::size_t max_root_byte_count = std::size_t{8} << 20U;
constexpr std::size_t object_overhead_byte_count = 128;
constexpr std::size_t max_rerouted_message_count = 1'024;

}  // namespace

bool Replay::may_exceed_target_limit(const proto::Message& message) const {
  const ObjectNumber target = find_present_object(message.target());
  if (objects_[target].details->data.balance() > INT64_MAX - message.amount()) return true;
  std::size_t byte_count = message.ByteSizeLong();
  std::vector<ObjectNumber> numbers = collect_group(target);
  for (std::size_t index = 0; index < numbers.size(); ++index) {
    const SavedDetails& details = *objects_[numbers[index]].details;
    byte_count += details.data.ByteSizeLong();
    for (const ObjectId id : details.held_ids) numbers.push_back(timeline_.find_object(id));
  }
  return byte_count + (numbers.size() + message.items().size()) * object_overhead_byte_count >
         max_root_byte_count;
}

void Replay::defer_long_queues() {
  const std::set<ObjectId> roots = std::exchange(removed_roots_, {});
  if (roots.empty() || shard_->rules_version < 3) return;
  std::vector<std::pair<std::uint64_t, std::uint64_t>> keys;
  for (const auto& [id, message] : shard_->messages) {
    if (!roots.contains(ObjectId{message.target()})) continue;
    shard_->deferred_messages.erase(keys.emplace_back(id, message.target()));
  }
  if (keys.size() > max_rerouted_message_count)
    shard_->deferred_messages.insert(keys.begin(), keys.end());
}

void Replay::recover_messages(const proto::RecoverMessages& recovery) {
  std::vector<std::uint64_t>& accounts = shard_->recovery_accounts;
  if (recovery.has_new_account()) {
    google::protobuf::RepeatedPtrField<proto::Object> objects;
    proto::Object& account = *objects.Add();
    account.set_id(to_number(make_object_id(shard_->id, {}, shard_->last_counter + 1)));
    account.mutable_data()->set_kind(recovery.new_account().kind());
    account.mutable_data()->set_public_state(recovery.new_account().public_state());
    accounts.push_back(account.id());
    begin_log_batch();
    load_initial_objects(objects);
  }
  for (const std::uint64_t id : recovery.messages()) {
    const auto entry = shard_->messages.find(id);
    if (entry == shard_->messages.end()) continue;
    proto::Message& message = entry->second;
    const ObjectNumber target = find_present_object(message.target());
    if (target != no_object && objects_[target].details->holder == ObjectId{}) continue;
    shard_->deferred_messages.erase({id, message.target()});
    if (!message.is_returned() || find_forwarding_shard(message)) {
      const auto route = std::ranges::find(recovery.routes(), message.target(),
                                           &proto::RecoverMessages::Route::target);
      const bool has_route = route != recovery.routes().end() && is_other_shard(route->shard());
      route_message(message, /*may_forward=*/true,
                    has_route ? std::optional{ShardId{route->shard()}} : std::nullopt);
    } else if (message.amount() == 0 && message.items().empty()) {
      timeline_.message_transits[id].period.end = time_;
      shard_->messages.erase(entry);
    } else {
      message.set_target(accounts.empty() ? 0 : accounts.back());
      message.set_is_recovered(true);
      route_message(message, /*may_forward=*/true);
    }
  }
}

}  // namespace nimbara::bench
