#include "tools/checker/replay/district_checker.h"

#include <algorithm>

#include "tools/checker/replay/message_comparison.h"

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

bool DistrictChecker::has_applied_causes(ShardId shard, const proto::DumpEntry& entry) const {
  if (!recoveries_.has_observed_records(entry)) return false;
  if (entry.verdict() != proto::VERDICT_ACCEPTED) return true;
  if (entry.record().has_observe_shard())
    return recoveries_.has_observed_record(entry.record().observe_shard());
  if (entry.record().has_import_entries()) {
    const proto::Import& import = entry.record().import_entries();
    if (import.source_shard() >= state_.shards.size()) return true;
    const std::uint64_t last_sequence =
        state_.shards[import.source_shard()].last_forwarded_sequences[to_number(shard)];
    return std::ranges::all_of(import.groups(),
                               [&](const auto& group) { return is_sealed(group); }) &&
           std::ranges::all_of(import.messages(), [&](const auto& forwarded) {
             return forwarded.sequence() <= last_sequence;
           });
  }
  const proto::Release& release = entry.record().release_entries();
  if (!entry.record().has_release_entries() ||
      release.destination_shard() >= state_.shards.size()) {
    return true;
  }
  const ReplayedShard& destination = state_.shards[release.destination_shard()];
  const auto& outbox = state_.shards[to_number(shard)].sealed_groups;
  return release.message_sequence() <= destination.last_imported_sequences[to_number(shard)] &&
         std::ranges::all_of(release.groups(), [&](const proto::Fence& fence) {
           const auto sealed =
               outbox.find({destination.id, ObjectId{fence.object()}, Epoch{fence.epoch()}});
           return sealed == outbox.end() || sealed->second.is_imported;
         });
}

std::optional<ShardId> DistrictChecker::find_foreign_district(ObjectNumber anchor) const {
  for (const proto::District& district : state_.timeline.definition.districts()) {
    if (state_.is_other_shard(district.shard()) && state_.objects[anchor].details->has_pose &&
        read_rectangle(district.area()).contains(state_.objects[anchor].position)) {
      return ShardId{district.shard()};
    }
  }
  return std::nullopt;
}

// Also true for the copy of a seal that was resolved long ago.
bool DistrictChecker::is_sealed(const proto::SealedGroup& group) const {
  if (group.objects().empty()) return false;
  const ObjectNumber number = state_.timeline.find_object(ObjectId{group.objects(0).id()});
  return number != no_object && state_.objects[number].epoch >= Epoch{group.objects(0).epoch()};
}

void DistrictChecker::seal_group(ExpectedGrant grant, const proto::Handoff::Group& request,
                                 std::uint64_t covered_slot) {
  if (!state_.is_other_shard(request.destination_shard())) {
    return state_.report({atomic_handoff}, "a group is sealed for shard {}",
                         request.destination_shard());
  }
  const ShardId destination{request.destination_shard()};
  if (grant.cause != GrantCause::dormancy) {
    MapPartition district;
    district.set_id(1);
    *district.mutable_area() =
        state_.timeline.definition.districts(static_cast<int>(destination)).area();
    grant.destination = district;
    grant.cause = grants_.classify_handoff(grant);
  }
  grant.is_import = true;
  grant.has_audited_seal = state_.is_audited();
  std::vector<ObjectNumber> members = grant.members;
  std::ranges::sort(members, {}, [&](ObjectNumber member) { return state_.get_id(member); });
  proto::SealedGroup group;
  group.set_destination_shard(request.destination_shard());
  group.set_destination_partition(request.destination());
  group.set_covered_slot(covered_slot);
  if (state_.shard->rules_version >= 3)
    group.set_sequence(++state_.shard->group_sequences[destination].last_sealed);
  for (const ObjectNumber member : members) {
    ReplayedObject& root = state_.objects[member];
    root.epoch = get_successor(root.epoch);
    root.session = {};
    root.partition = {};
    root.grant_index = 0;
    seal_object(member, group);
    margins_.check_margin(member, state_.shards[to_number(destination)]);
    state_.sealed_roots.push_back(state_.get_id(member));
    state_.removed_roots.insert(state_.get_id(member));
    proto::Tombstone& tombstone = state_.shard->tombstones[state_.get_id(member)];
    if (tombstone.object() == 0) {
      tombstone.set_is_removable(group.sequence() != 0 &&
                                 get_allocating_shard(state_.get_id(member)) == state_.shard->id);
    }
    tombstone.set_object(to_number(state_.get_id(member)));
    tombstone.set_epoch(to_number(root.epoch));
    tombstone.set_destination_shard(request.destination_shard());
    std::vector<ShardStay>& stays = state_.timeline.objects[member].stays;
    if (stays.empty()) stays.push_back({state_.shard->id, {Instant::min(), Instant::max()}});
    stays.push_back({destination, {state_.time, Instant::max()}});
  }
  const ObjectNumber first = members.front();
  state_.shard->sealed_groups[{destination, state_.get_id(first), state_.objects[first].epoch}] = {
      std::move(group), std::move(grant), state_.timeline.group_transits.size()};
  state_.timeline.group_transits.push_back(
      {first, state_.shard->id, destination, {state_.time, Instant::max()}});
}

// The object keeps its version, so clients must keep it in their views.
void DistrictChecker::seal_object(ObjectNumber number, proto::SealedGroup& group) {
  *group.add_objects() = state_.describe_object(number);
  const SavedDetails& details = *state_.objects[number].details;
  state_.record_remote_key(state_.get_id(number), details.data.unique_key());
  state_.objects[number].shard = in_transit;
  for (const ObjectId held : details.held_ids)
    seal_object(state_.timeline.find_object(held), group);
}

void DistrictChecker::check_departures(const proto::DumpEntry& entry) {
  if (!std::ranges::is_permutation(
          entry.departures(), state_.sealed_roots, {},
          [](const auto& departure) { return ObjectId{departure.object()}; })) {
    state_.report({atomic_handoff}, "{} roots depart, but the record seals {} or other ones",
                  entry.departures_size(), state_.sealed_roots.size());
  }
}

void DistrictChecker::apply_import(const proto::DumpEntry& entry) {
  const proto::Import& import = entry.record().import_entries();
  if (!state_.is_other_shard(import.source_shard())) {
    return state_.report({atomic_handoff}, "an import names source shard {}",
                         import.source_shard());
  }
  ReplayedShard& source = state_.shards[import.source_shard()];
  std::vector<ExpectedGrant> expected;
  for (const proto::SealedGroup& group : import.groups()) {
    if (auto grant = import_group(source, group, entry)) expected.push_back(std::move(*grant));
  }
  grants_.apply_grants(entry, expected);
  if (import.has_outbox_position()) skip_unissued_sequences(source, import);
  for (const proto::ForwardedMessage& forwarded : import.messages()) {
    import_message(source, forwarded);
  }
}

std::optional<ExpectedGrant> DistrictChecker::import_group(ReplayedShard& source,
                                                           const proto::SealedGroup& group,
                                                           const proto::DumpEntry& entry) {
  if (!is_sealed(group)) {
    state_.report({atomic_handoff, no_duplicate}, "shard {} never sealed an imported group",
                  source.id);
    return std::nullopt;
  }
  const proto::Object& first = group.objects(0);
  const auto match =
      source.sealed_groups.find({state_.shard->id, ObjectId{first.id()}, Epoch{first.epoch()}});
  if (match == source.sealed_groups.end() || match->second.is_imported) {
    if (has_grant(entry, first)) {
      state_.report({no_duplicate, epoch_order}, "object {} is imported again at epoch {}",
                    first.id(), first.epoch());
    }
    return std::nullopt;
  }
  OutboxGroup& sealed = match->second;
  if (!state_.is_audited(source.id)) {
    adopt_movement(group);
  } else if (!is_equivalent(sealed.group, group)) {
    state_.findings.add_violation({item_conservation, exact_replay},
                                  "{}: the import of object {} differs from its seal",
                                  state_.describe_position(), first.id());
  }
  sealed.is_imported = true;
  if (sealed.group.sequence() != 0) tombstones_.record_import(source.id, sealed.group);
  state_.timeline.group_transits[sealed.transit_index].period.end = state_.time;
  for (const proto::Object& object : sealed.group.objects()) {
    state_.objects[state_.timeline.find_object(ObjectId{object.id()})].shard = state_.shard->id;
  }
  ExpectedGrant grant = sealed.grant;
  for (const ObjectNumber member : grant.members) {
    state_.timeline.objects[member].stays.end()[-2].period.end = state_.time;
  }
  const ObjectNumber anchor = grant.members.front();
  const std::uint32_t requested = sealed.group.destination_partition();
  grant.destination = requested == 0 ? grants_.find_partition_at(anchor)
                                     : grants_.resolve_destination(requested, anchor);
  if (!grant.destination) grant.destination.emplace().set_session(to_number(genesis_session));
  return grant;
}

// The replay that audits the source compares `group` with its seal.
void DistrictChecker::adopt_movement(const proto::SealedGroup& group) {
  for (const proto::Object& message : group.objects()) {
    const ObjectNumber number = state_.timeline.find_object(ObjectId{message.id()});
    if (number == no_object || state_.objects[number].shard != in_transit) continue;
    // The partition that it left may not have stepped since, and must not extend that run.
    versions_.close_run(number);
    read_movement(message, state_.objects[number]);
    state_.objects[number].tick = Tick{message.tick()};
  }
}

// apply_release reports an issued sequence that left the outbox without an import.
void DistrictChecker::skip_unissued_sequences(const ReplayedShard& source,
                                              const proto::Import& import) {
  const proto::Import::OutboxPosition& position = import.outbox_position();
  std::uint64_t& last_message = state_.shard->last_imported_sequences[to_number(source.id)];
  if (!import.messages().empty() && position.preceding_message_sequence() <= last_message)
    last_message = std::max(last_message, import.messages(0).sequence() - 1);
  GroupSequences& groups = state_.shard->group_sequences[source.id];
  groups.last_imported = std::max(groups.last_imported, position.released_group_sequence());
  std::set<std::uint64_t>& later = groups.later_imported;
  later.erase(later.begin(), later.upper_bound(groups.last_imported));
  while (later.erase(groups.last_imported + 1) > 0) ++groups.last_imported;
}

void DistrictChecker::import_message(const ReplayedShard& source,
                                     const proto::ForwardedMessage& forwarded) {
  std::uint64_t& last_sequence = state_.shard->last_imported_sequences[to_number(source.id)];
  if (forwarded.sequence() != last_sequence + 1) return;
  const auto sent = source.forwarded_messages.find({state_.shard->id, ++last_sequence});
  if (state_.is_audited(source.id) &&
      (sent == source.forwarded_messages.end() || !is_equivalent(sent->second, forwarded))) {
    state_.findings.add_violation(
        {item_conservation, no_duplicate},
        "{}: imported message {} of shard {} is not in its outbox, or differs",
        state_.describe_position(), last_sequence, source.id);
  }
  if (forwarded.has_key_claim()) return keys_.receive_claim_notice(forwarded.key_claim());
  if (const ObjectId id{forwarded.deleted_object()}; id != ObjectId{}) {
    std::set<ShardId> shards = tombstones_.retire_tombstone(id);
    shards.erase(source.id);
    return tombstones_.notify_shards(id, shards);
  }
  if (!forwarded.has_message()) {
    const ObjectId id{forwarded.deleted_key_owner()};
    state_.shard->remote_keys.erase(id);
    proto::Tombstone& tombstone = state_.shard->tombstones[id];
    tombstone.set_object(to_number(id));
    tombstone.set_epoch(std::max<std::uint64_t>(tombstone.epoch(), 1));
    tombstone.clear_destination_shard();
    return;
  }
  state_.shard->messages[forwarded.message().id()] = forwarded.message();
  if (const auto transit = state_.timeline.message_transits.find(forwarded.message().id());
      transit != state_.timeline.message_transits.end() && transit->second.stays.size() > 1) {
    transit->second.stays.end()[-2].period.end = state_.time;
  }
  messages_.route_message(state_.shard->messages.at(forwarded.message().id()),
                          /*may_forward=*/true);
}

void DistrictChecker::apply_release(const proto::Release& release) {
  if (!state_.is_other_shard(release.destination_shard())) return;
  const ReplayedShard& destination = state_.shards[release.destination_shard()];
  for (const proto::Fence& fence : release.groups()) {
    const auto sealed = state_.shard->sealed_groups.extract(
        {destination.id, ObjectId{fence.object()}, Epoch{fence.epoch()}});
    if (sealed && !sealed.mapped().is_imported) {
      state_.report({atomic_handoff, item_conservation}, "object {} is released before its import",
                    fence.object());
    }
  }
  if (release.message_sequence() >
      destination.last_imported_sequences[to_number(state_.shard->id)]) {
    state_.report({item_conservation}, "message {} to shard {} is released before its import",
                  release.message_sequence(), destination.id);
  }
  auto& outbox = state_.shard->forwarded_messages;
  outbox.erase(outbox.lower_bound({destination.id, 0}),
               outbox.upper_bound({destination.id, release.message_sequence()}));
}

}  // namespace nimbara::bench
