// Groups and messages that cross a district border. An object's state exists once in the replay,
// so an import must carry exactly what its seal took, and nothing can be in two shards.
#include <algorithm>

#include "tools/checker/replay/replay.h"

namespace nimbara::bench {
namespace {

template <typename Message>
bool is_equivalent(const Message& first, const Message& second) {
  return describe_difference(normalize_order(first), normalize_order(second)).empty();
}

bool has_grant(const proto::DumpEntry& entry, const proto::Object& root) {
  return std::ranges::any_of(entry.grants(), [&](const proto::DumpEntry::Grant& grant) {
    return grant.object() == root.id() && grant.epoch() == root.epoch();
  });
}

}  // namespace

using enum Promise;

bool Replay::has_applied_causes(ShardId shard, const proto::DumpEntry& entry) const {
  if (entry.verdict() != proto::VERDICT_ACCEPTED) return true;
  if (entry.record().has_observe_shard())
    return has_observed_record(entry.record().observe_shard());
  if (entry.record().has_import_entries()) {
    const proto::Import& import = entry.record().import_entries();
    if (import.source_shard() >= shards_.size()) return true;
    const std::uint64_t last_sequence =
        shards_[import.source_shard()].last_forwarded_sequences[to_number(shard)];
    return std::ranges::all_of(import.groups(),
                               [&](const auto& group) { return is_sealed(group); }) &&
           std::ranges::all_of(import.messages(), [&](const auto& forwarded) {
             return forwarded.sequence() <= last_sequence;
           });
  }
  const proto::Release& release = entry.record().release_entries();
  if (!entry.record().has_release_entries() || release.destination_shard() >= shards_.size()) {
    return true;
  }
  const ReplayedShard& destination = shards_[release.destination_shard()];
  const auto& outbox = shards_[to_number(shard)].sealed_groups;
  return release.message_sequence() <= destination.last_imported_sequences[to_number(shard)] &&
         std::ranges::all_of(release.groups(), [&](const proto::Fence& fence) {
           const auto sealed =
               outbox.find({destination.id, ObjectId{fence.object()}, Epoch{fence.epoch()}});
           return sealed == outbox.end() || sealed->second.is_imported;
         });
}

// Also true for the copy of a seal that was resolved long ago.
bool Replay::is_sealed(const proto::SealedGroup& group) const {
  if (group.objects().empty()) return false;
  const ObjectNumber number = timeline_.find_object(ObjectId{group.objects(0).id()});
  return number != no_object && objects_[number].epoch >= Epoch{group.objects(0).epoch()};
}

bool Replay::is_other_shard(std::uint32_t number) const {
  return number < shards_.size() && ShardId{number} != shard_->id;
}

std::optional<ShardId> Replay::find_foreign_district(ObjectNumber anchor) const {
  for (const proto::District& district : timeline_.definition.districts()) {
    if (is_other_shard(district.shard()) && objects_[anchor].details->has_pose &&
        read_rectangle(district.area()).contains(objects_[anchor].position)) {
      return ShardId{district.shard()};
    }
  }
  return std::nullopt;
}

void Replay::seal_group(ExpectedGrant grant, const proto::Handoff::Group& request,
                        std::uint64_t covered_slot) {
  if (!is_other_shard(request.destination_shard())) {
    return report({atomic_handoff}, "a group is sealed for shard {}", request.destination_shard());
  }
  const ShardId destination{request.destination_shard()};
  if (grant.cause != GrantCause::dormancy) {
    Partition district;
    district.set_id(1);
    *district.mutable_area() = timeline_.definition.districts(static_cast<int>(destination)).area();
    grant.destination = district;
    grant.cause = classify_handoff(grant);
  }
  grant.is_import = true;
  std::vector<ObjectNumber> members = grant.members;
  std::ranges::sort(members, {}, [&](ObjectNumber member) { return get_id(member); });
  proto::SealedGroup group;
  group.set_destination_shard(request.destination_shard());
  group.set_destination_partition(request.destination());
  group.set_covered_slot(covered_slot);
  if (shard_->rules_version >= 3)
    group.set_sequence(++shard_->group_sequences[destination].last_sealed);
  for (const ObjectNumber member : members) {
    ReplayedObject& root = objects_[member];
    root.epoch = get_successor(root.epoch);
    root.session = {};
    root.partition = {};
    root.grant_index = 0;
    seal_object(member, group);
    check_margin(member, shards_[to_number(destination)]);
    sealed_roots_.push_back(get_id(member));
    removed_roots_.insert(get_id(member));
    proto::Tombstone& tombstone = shard_->tombstones[get_id(member)];
    if (tombstone.object() == 0) {
      tombstone.set_is_removable(group.sequence() != 0 &&
                                 get_allocating_shard(get_id(member)) == shard_->id);
    }
    tombstone.set_object(to_number(get_id(member)));
    tombstone.set_epoch(to_number(root.epoch));
    tombstone.set_destination_shard(request.destination_shard());
    std::vector<ShardStay>& stays = timeline_.objects[member].stays;
    if (stays.empty()) stays.push_back({shard_->id, {Instant::min(), Instant::max()}});
    stays.push_back({destination, {time_, Instant::max()}});
  }
  const ObjectNumber first = members.front();
  shard_->sealed_groups[{destination, get_id(first), objects_[first].epoch}] = {
      std::move(group), std::move(grant), timeline_.group_transits.size()};
  timeline_.group_transits.push_back({first, shard_->id, destination, {time_, Instant::max()}});
}

// The object keeps its version, so clients must keep it in their views.
void Replay::seal_object(ObjectNumber number, proto::SealedGroup& group) {
  *group.add_objects() = describe_object(number);
  const SavedDetails& details = *objects_[number].details;
  record_remote_key(get_id(number), details.data.unique_key());
  objects_[number].shard = in_transit;
  for (const ObjectId held : details.held_ids) seal_object(timeline_.find_object(held), group);
}

void Replay::check_departures(const proto::DumpEntry& entry) {
  if (!std::ranges::is_permutation(
          entry.departures(), sealed_roots_, {},
          [](const auto& departure) { return ObjectId{departure.object()}; })) {
    report({atomic_handoff}, "{} roots depart, but the record seals {} or other ones",
           entry.departures_size(), sealed_roots_.size());
  }
}

void Replay::apply_import(const proto::DumpEntry& entry) {
  const proto::Import& import = entry.record().import_entries();
  if (!is_other_shard(import.source_shard())) {
    return report({atomic_handoff}, "an import names source shard {}", import.source_shard());
  }
  ReplayedShard& source = shards_[import.source_shard()];
  std::vector<ExpectedGrant> expected;
  for (const proto::SealedGroup& group : import.groups()) {
    if (auto grant = import_group(source, group, entry)) expected.push_back(std::move(*grant));
  }
  apply_grants(entry, expected);
  if (import.has_outbox_position()) skip_unissued_sequences(source, import);
  for (const proto::ForwardedMessage& forwarded : import.messages()) {
    import_message(source, forwarded);
  }
}

// apply_release reports an issued sequence that left the outbox without an import.
void Replay::skip_unissued_sequences(const ReplayedShard& source, const proto::Import& import) {
  const proto::Import::OutboxPosition& position = import.outbox_position();
  std::uint64_t& last_message = shard_->last_imported_sequences[to_number(source.id)];
  if (!import.messages().empty() && position.preceding_message_sequence() <= last_message)
    last_message = std::max(last_message, import.messages(0).sequence() - 1);
  GroupSequences& groups = shard_->group_sequences[source.id];
  groups.last_imported = std::max(groups.last_imported, position.released_group_sequence());
  std::set<std::uint64_t>& later = groups.later_imported;
  later.erase(later.begin(), later.upper_bound(groups.last_imported));
  while (later.erase(groups.last_imported + 1) > 0) ++groups.last_imported;
}

std::optional<Replay::ExpectedGrant> Replay::import_group(ReplayedShard& source,
                                                          const proto::SealedGroup& group,
                                                          const proto::DumpEntry& entry) {
  if (!is_sealed(group)) {
    report({atomic_handoff, no_duplicate}, "shard {} never sealed an imported group", source.id);
    return std::nullopt;
  }
  const proto::Object& first = group.objects(0);
  const auto match =
      source.sealed_groups.find({shard_->id, ObjectId{first.id()}, Epoch{first.epoch()}});
  if (match == source.sealed_groups.end() || match->second.is_imported) {
    if (has_grant(entry, first)) {
      report({no_duplicate, epoch_order}, "object {} is imported again at epoch {}", first.id(),
             first.epoch());
    }
    return std::nullopt;
  }
  OutboxGroup& sealed = match->second;
  if (!is_equivalent(sealed.group, group)) {
    report({item_conservation, exact_replay}, "the import of object {} differs from its seal",
           first.id());
  }
  sealed.is_imported = true;
  if (sealed.group.sequence() != 0) record_import(source.id, sealed.group);
  timeline_.group_transits[sealed.transit_index].period.end = time_;
  for (const proto::Object& object : sealed.group.objects()) {
    objects_[timeline_.find_object(ObjectId{object.id()})].shard = shard_->id;
  }
  ExpectedGrant grant = sealed.grant;
  for (const ObjectNumber member : grant.members) {
    timeline_.objects[member].stays.end()[-2].period.end = time_;
  }
  const ObjectNumber anchor = grant.members.front();
  const std::uint32_t requested = sealed.group.destination_partition();
  grant.destination =
      requested == 0 ? find_partition_at(anchor) : resolve_destination(requested, anchor);
  if (!grant.destination) grant.destination.emplace().set_session(to_number(genesis_session));
  return grant;
}

void Replay::record_import(ShardId source, const proto::SealedGroup& group) {
  GroupSequences& sequences = shard_->group_sequences[source];
  sequences.later_imported.insert(group.sequence());
  while (sequences.later_imported.erase(sequences.last_imported + 1) > 0) ++sequences.last_imported;
  for (const proto::Object& object : group.objects()) {
    if (object.holder() != 0) continue;
    proto::Tombstone& tombstone = shard_->tombstones[ObjectId{object.id()}];
    if (tombstone.object() == 0) {
      tombstone.set_object(object.id());
      tombstone.set_epoch(object.epoch());
      tombstone.set_is_removable(true);
    }
    std::set<std::uint32_t> shards(tombstone.source_shards().begin(),
                                   tombstone.source_shards().end());
    shards.insert(to_number(source));
    tombstone.mutable_source_shards()->Assign(shards.begin(), shards.end());
  }
}

void Replay::import_message(const ReplayedShard& source, const proto::ForwardedMessage& forwarded) {
  std::uint64_t& last_sequence = shard_->last_imported_sequences[to_number(source.id)];
  if (forwarded.sequence() != last_sequence + 1) return;
  const auto sent = source.forwarded_messages.find({shard_->id, ++last_sequence});
  if (sent == source.forwarded_messages.end() || !is_equivalent(sent->second, forwarded)) {
    report({item_conservation, no_duplicate},
           "imported message {} of shard {} is not in its outbox, or differs", last_sequence,
           source.id);
  }
  if (forwarded.has_key_claim()) return receive_claim_notice(forwarded.key_claim());
  if (const ObjectId id{forwarded.deleted_object()}; id != ObjectId{}) {
    std::set<ShardId> shards = retire_tombstone(id);
    shards.erase(source.id);
    return notify_shards(id, shards);
  }
  if (!forwarded.has_message()) {
    const ObjectId id{forwarded.deleted_key_owner()};
    shard_->remote_keys.erase(id);
    proto::Tombstone& tombstone = shard_->tombstones[id];
    tombstone.set_object(to_number(id));
    tombstone.set_epoch(std::max<std::uint64_t>(tombstone.epoch(), 1));
    tombstone.clear_destination_shard();
    return;
  }
  shard_->messages[forwarded.message().id()] = forwarded.message();
  if (const auto transit = timeline_.message_transits.find(forwarded.message().id());
      transit != timeline_.message_transits.end() && transit->second.stays.size() > 1) {
    transit->second.stays.end()[-2].period.end = time_;
  }
  route_message(shard_->messages.at(forwarded.message().id()), /*may_forward=*/true);
}

void Replay::apply_release(const proto::Release& release) {
  if (!is_other_shard(release.destination_shard())) return;
  const ReplayedShard& destination = shards_[release.destination_shard()];
  for (const proto::Fence& fence : release.groups()) {
    const auto sealed = shard_->sealed_groups.extract(
        {destination.id, ObjectId{fence.object()}, Epoch{fence.epoch()}});
    if (sealed && !sealed.mapped().is_imported) {
      report({atomic_handoff, item_conservation}, "object {} is released before its import",
             fence.object());
    }
  }
  if (release.message_sequence() > destination.last_imported_sequences[to_number(shard_->id)]) {
    report({item_conservation}, "message {} to shard {} is released before its import",
           release.message_sequence(), destination.id);
  }
  auto& outbox = shard_->forwarded_messages;
  outbox.erase(outbox.lower_bound({destination.id, 0}),
               outbox.upper_bound({destination.id, release.message_sequence()}));
}

// Returns the shard to try next for a target that the current one doesn't have.
std::optional<ShardId> Replay::find_forwarding_shard(const proto::Message& message) const {
  if (message.loan().has_next_shard() && is_other_shard(message.loan().next_shard())) {
    return ShardId{message.loan().next_shard()};
  }
  if (message.has_loan() && !message.is_returned() && shard_->rules_version >= 4)
    return std::nullopt;
  const ObjectId target{message.target()};
  const auto tombstone = shard_->tombstones.find(target);
  if (tombstone != shard_->tombstones.end()) {
    if (!tombstone->second.has_destination_shard()) return std::nullopt;
    return ShardId{tombstone->second.destination_shard()};
  }
  const ShardId origin = get_allocating_shard(target);
  return is_other_shard(to_number(origin)) ? std::optional{origin} : std::nullopt;
}

// Forwards or returns each message whose target is not a root of the current shard.
void Replay::route_messages() {
  defer_long_queues();
  for (auto entry = shard_->messages.begin(); entry != shard_->messages.end();) {
    proto::Message& message = (entry++)->second;
    if (shard_->deferred_messages.contains({message.id(), message.target()})) continue;
    route_message(message, std::ranges::count(sealed_roots_, ObjectId{message.target()}) > 0);
  }
}

void Replay::route_message(proto::Message& message, bool may_forward,
                           std::optional<ShardId> target_shard) {
  const ObjectNumber target = find_present_object(message.target());
  const bool is_deliverable = target != no_object && objects_[target].details->holder == ObjectId{};
  std::optional<ShardId> destination =
      target == no_object ? find_forwarding_shard(message) : std::nullopt;
  const auto transit = timeline_.message_transits.find(message.id());
  const bool has_transit = transit != timeline_.message_transits.end();
  if (has_transit) transit->second.is_returned = message.is_returned();
  if (!destination) {
    if (is_deliverable || message.is_returned()) return;
    return_message(message);
    return route_message(message, /*may_forward=*/false);
  }
  if (!may_forward && (!message.has_loan() || message.is_returned()) &&
      shard_->rules_version >= 4) {
    shard_->deferred_messages.emplace(message.id(), message.target());
    return;
  }
  if (target_shard) destination = target_shard;
  if (has_transit) transit->second.stays.push_back({*destination, {time_, Instant::max()}});
  for (const proto::Object& item : message.items()) {
    record_remote_key(ObjectId{item.id()}, item.data().unique_key());
  }
  if (message.has_loan()) message.mutable_loan()->clear_next_shard();
  proto::ForwardedMessage forwarded;
  *forwarded.mutable_message() = std::move(shard_->messages.extract(message.id()).mapped());
  append_to_outbox(*destination, std::move(forwarded));
}

void Replay::append_to_outbox(ShardId destination, proto::ForwardedMessage forwarded) {
  const std::uint64_t sequence = ++shard_->last_forwarded_sequences[to_number(destination)];
  forwarded.set_destination_shard(to_number(destination));
  forwarded.set_sequence(sequence);
  shard_->forwarded_messages[{destination, sequence}] = std::move(forwarded);
}

// Shard 0 keeps the key of an object that is elsewhere.
void Replay::record_remote_key(ObjectId id, const std::string& key) {
  if (shard_->id == ShardId{} && !key.empty()) shard_->remote_keys[id] = key;
}

// Call it before the object's details are cleared.
void Replay::record_deletion(ObjectNumber number, bool is_claiming_key) {
  const ObjectId id = get_id(number);
  const SavedDetails& details = *objects_[number].details;
  const auto earlier = shard_->tombstones.find(id);
  const bool is_permanent = earlier == shard_->tombstones.end()
                                ? get_allocating_shard(id) != shard_->id
                                : !earlier->second.is_removable();
  std::set<ShardId>& shards = notified_shards_[number] = retire_tombstone(id);
  if (details.holder == ObjectId{} && is_permanent) {
    shard_->tombstones[id].set_object(to_number(id));
    shard_->tombstones[id].set_epoch(to_number(objects_[number].epoch));
  }
  record_remote_key(id, details.data.unique_key());
  if (is_claiming_key || !details.data.unique_key().empty()) {
    shards.insert(ShardId{});
  }
}

std::set<ShardId> Replay::retire_tombstone(ObjectId id) {
  std::set<ShardId> shards;
  const auto entry = shard_->tombstones.find(id);
  if (entry == shard_->tombstones.end()) return shards;
  for (const std::uint32_t shard : entry->second.source_shards()) shards.insert(ShardId{shard});
  entry->second.clear_source_shards();
  entry->second.clear_destination_shard();
  if (entry->second.is_removable()) {
    shard_->tombstones.erase(entry);
    shards.insert(get_allocating_shard(id));
  }
  return shards;
}

// By id; before rules version 3, in the order in which the batch first touched the objects.
void Replay::send_deletion_notices() {
  if (notified_shards_.empty()) return;
  std::vector<ObjectNumber> numbers;
  for (const TouchedObject& touched : touched_objects_) {
    if (!notified_shards_.contains(touched.number)) continue;
    numbers.push_back(touched.number);
    if (touched.before.session != SessionId{}) removed_roots_.insert(get_id(touched.number));
  }
  if (shard_->rules_version >= 3)
    std::ranges::sort(numbers, {}, [&](ObjectNumber number) { return get_id(number); });
  for (const ObjectNumber number : numbers) notify_shards(get_id(number), notified_shards_[number]);
  notified_shards_.clear();
}

// Also frees the object's key.
void Replay::notify_shards(ObjectId deleted_id, const std::set<ShardId>& shards) {
  shard_->remote_keys.erase(deleted_id);
  proto::ForwardedMessage notice;
  if (shard_->rules_version >= 3) {
    notice.set_deleted_object(to_number(deleted_id));
  } else {
    notice.set_deleted_key_owner(to_number(deleted_id));
  }
  for (const ShardId shard : shards) {
    if (is_other_shard(to_number(shard))) append_to_outbox(shard, notice);
  }
}

}  // namespace nimbara::bench
