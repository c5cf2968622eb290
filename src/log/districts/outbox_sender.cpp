#include "log/districts/outbox_sender.h"

#include <algorithm>
#include <numeric>

#include "authority/state/cut_verification.h"
#include "core/planted_bugs.h"
#include "protocol/codec/districts.h"

namespace nimbara::shard {
namespace {

// An import ends with the entry that takes it past this size.
constexpr std::size_t import_byte_count = std::size_t{256} << 10U;
constexpr std::size_t max_unacknowledged_import_count = 16;
constexpr std::size_t max_unacknowledged_byte_count = std::size_t{4} << 20U;
// Nothing waits for a release, so many acknowledgments share one record.
constexpr Duration release_interval = 100ms;
// released_group_sequence takes a scan of the outbox, and only bounds the destination's memory.
constexpr Duration group_scan_interval = 1s;
constexpr Duration planted_unseal_timeout = 500ms;

void write_imported_sequences(const ShardMetadata& metadata, proto::Import& import) {
  for (std::uint32_t shard = 0; shard < get_shard_count(*metadata.definition); ++shard) {
    import.add_imported_message_sequences(
        metadata.transfers.get_last_imported_sequence(ShardId{shard}));
  }
}

}  // namespace

proto::Release make_release(const proto::Import& import) {
  proto::Release release;
  for (const proto::SealedGroup& group : import.groups()) {
    proto::Fence& fence = *release.add_groups();
    fence.set_object(group.objects(0).id());
    fence.set_epoch(group.objects(0).epoch());
  }
  for (const proto::ForwardedMessage& forwarded : import.messages()) {
    release.set_message_sequence(forwarded.sequence());
  }
  return release;
}

bool OutboxSender::Destination::has_window() const {
  return unacknowledged_byte_counts.size() < max_unacknowledged_import_count &&
         std::reduce(unacknowledged_byte_counts.begin(), unacknowledged_byte_counts.end()) <
             max_unacknowledged_byte_count;
}

OutboxSender::OutboxSender(const Authority& authority, ShardLinks& links, RecordProposer& proposer,
                           const CharacterTrails& trails)
    : authority_(authority), links_(links), proposer_(proposer), trails_(trails) {
  std::set<ShardId> shards;
  for (const auto& [key, group] : transfers_.sealed_groups) shards.insert(key.destination);
  for (const auto& [key, message] : transfers_.forwarded_messages) shards.insert(key.destination);
  for (const ShardId shard : shards) restart_destination(shard);
  for (const auto& [shard, sequences] : transfers_.sequences) {
    if (sequences.observed_term() == 0 &&
        (sequences.last_forwarded() != 0 || sequences.last_sealed_group() != 0))
      destinations_[shard].needs_position = true;
  }
}

void OutboxSender::handle_applied(const proto::Record& record, const ApplyResult& result) {
  for (const SealedGroupKey& key : result.sealed_groups) {
    Destination& destination = destinations_[key.destination];
    destination.unsent_entries.emplace_back(key);
    for (const proto::Object& object : transfers_.sealed_groups.at(key)->objects()) {
      if (object.data().unique_key().empty()) continue;
      unsent_key_owners_.insert(ObjectId{object.id()});
      destination.needs_contact |= record.has_change_definition();
    }
  }
  for (const ForwardedMessageKey& key : result.forwarded_messages) {
    destinations_[key.destination].unsent_entries.emplace_back(key);
  }
}

void OutboxSender::handle_contact(ShardId shard) {
  if (const auto entry = destinations_.find(shard); entry != destinations_.end())
    entry->second.needs_contact = false;
}

void OutboxSender::restart_destination(ShardId shard) {
  const auto& groups = transfers_.sealed_groups;
  std::vector<std::pair<std::uint64_t, SealedGroupKey>> keys_by_slot;
  for (auto entry = groups.lower_bound({shard});
       entry != groups.end() && entry->first.destination == shard; ++entry) {
    keys_by_slot.emplace_back(entry->second->covered_slot(), entry->first);
  }
  std::ranges::sort(keys_by_slot);

  Destination& destination = destinations_[shard];
  destination.unacknowledged_byte_counts.clear();
  destination.unsent_entries.clear();
  for (const auto& [slot, key] : keys_by_slot) destination.unsent_entries.emplace_back(key);
  const auto& messages = transfers_.forwarded_messages;
  for (auto entry = messages.lower_bound({shard});
       entry != messages.end() && entry->first.destination == shard; ++entry) {
    destination.unsent_entries.emplace_back(entry->first);
  }
}

void OutboxSender::handle_acknowledgment(ShardId shard, const proto::Release& imported) {
  Destination& destination = destinations_[shard];
  if (!destination.unacknowledged_byte_counts.empty()) {
    destination.unacknowledged_byte_counts.pop_front();
  }
  destination.needs_position = false;
  destination.wait_start_time = destination.planted_unseal_time = Instant::max();
  proto::Release& release =
      destination.release ? *destination.release : destination.release.emplace();
  release.mutable_groups()->MergeFrom(imported.groups());
  release.set_message_sequence(std::max(release.message_sequence(), imported.message_sequence()));
  release.set_destination_term(std::max(release.destination_term(), imported.destination_term()));
}

void OutboxSender::discard_acknowledgments(ShardId shard) {
  destinations_[shard].release.reset();
  restart_destination(shard);
}

Instant OutboxSender::poll(Instant now) {
  Instant deadline = Instant::max();
  for (auto& [shard, destination] : destinations_) {
    send_imports(shard, destination, now);
    destination.wait_start_time =
        destination.is_idle() ? Instant::max() : std::min(destination.wait_start_time, now);
    if (destination.release && now >= destination.next_release_time) {
      destination.next_release_time = now + release_interval;
      propose_release(shard, *std::exchange(destination.release, std::nullopt));
    }
    if (destination.release) deadline = std::min(deadline, destination.next_release_time);
    if (is_bug_planted("unseal_on_timeout") && now >= destination.planted_unseal_time) {
      destination.planted_unseal_time = Instant::max();
      unseal_groups(shard);
    }
  }
  return deadline;
}

Duration OutboxSender::get_longest_wait(Instant now) const {
  Instant start_time = now;
  for (const auto& [shard, destination] : destinations_) {
    start_time = std::min(start_time, destination.wait_start_time);
  }
  return now - start_time;
}

void OutboxSender::send_imports(ShardId shard, Destination& destination, Instant now) {
  if (destination.is_idle()) return;
  if (!links_.request_link(shard) || destination.needs_contact) return;
  if (destination.needs_position && destination.unacknowledged_byte_counts.empty())
    send_position(shard, destination);
  while (!destination.unsent_entries.empty() && destination.has_window()) {
    proto::ShardMessage message;
    proto::Import& import = *message.mutable_import_entries() = take_import(destination);
    if (import.groups().empty() && import.messages().empty()) return;
    write_outbox_position(shard, now, import);
    if (!import.groups().empty()) write_imported_sequences(authority_.get_metadata(), import);
    if (is_bug_planted("outbox_dropped_before_import"))
      propose_release(shard, make_release(import));
    trails_.export_trails(message);
    destination.unacknowledged_byte_counts.push_back(message.ByteSizeLong());
    destination.planted_unseal_time =
        std::min(destination.planted_unseal_time, now + planted_unseal_timeout);
    links_.send(shard, std::move(message));
  }
}

void OutboxSender::send_position(ShardId shard, Destination& destination) {
  const proto::ShardDependencies route = describe_dependencies(authority_.get_metadata(), shard);
  proto::ShardMessage message;
  proto::Import::OutboxPosition& position =
      *message.mutable_import_entries()->mutable_outbox_position();
  position.set_preceding_message_sequence(route.last_released_message());
  const auto unreleased_group = std::ranges::upper_bound(route.unreleased_groups(), 0U);
  position.set_released_group_sequence(unreleased_group == route.unreleased_groups().end()
                                           ? route.sequences().last_sealed_group()
                                           : *unreleased_group - 1);
  destination.unacknowledged_byte_counts.push_back(0);
  links_.send(shard, std::move(message));
}

// A node gets one Grant for each record, so the groups of an import share their covered_slot.
proto::Import OutboxSender::take_import(Destination& destination) {
  proto::Import import;
  import.set_source_shard(authority_.get_metadata().definition->shard());
  std::deque<EntryKey>& keys = destination.unsent_entries;
  for (std::size_t byte_count = 0; !keys.empty() && byte_count < import_byte_count;
       keys.pop_front()) {
    if (const auto* group_key = std::get_if<SealedGroupKey>(&keys.front())) {
      const auto entry = transfers_.sealed_groups.find(*group_key);
      if (entry == transfers_.sealed_groups.end()) continue;
      const proto::SealedGroup& group = *entry->second;
      if (!import.groups().empty() && import.groups(0).covered_slot() != group.covered_slot())
        break;
      *import.add_groups() = group;
      for (const proto::Object& object : group.objects())
        unsent_key_owners_.erase(ObjectId{object.id()});
      byte_count += group.ByteSizeLong();
    } else {
      const auto entry =
          transfers_.forwarded_messages.find(std::get<ForwardedMessageKey>(keys.front()));
      if (entry == transfers_.forwarded_messages.end()) continue;
      // Only the first message of an import may follow a gap.
      if (!import.messages().empty() &&
          import.messages().rbegin()->sequence() + 1 != entry->first.sequence)
        break;
      *import.add_messages() = *entry->second;
      byte_count += entry->second->ByteSizeLong();
    }
  }
  return import;
}

void OutboxSender::write_outbox_position(ShardId shard, Instant now, proto::Import& import) {
  proto::Import::OutboxPosition& position = *import.mutable_outbox_position();
  if (!import.messages().empty()) {
    const auto& messages = transfers_.forwarded_messages;
    const auto first = messages.find({shard, import.messages(0).sequence()});
    if (first != messages.lower_bound({shard}))
      position.set_preceding_message_sequence(std::prev(first)->first.sequence);
  }
  Instant& scan_time = destinations_.at(shard).next_group_scan_time;
  if (import.groups().empty() || now < scan_time) return;
  scan_time = now + group_scan_interval;
  std::uint64_t lowest_sequence = import.groups(0).sequence();
  const auto& groups = transfers_.sealed_groups;
  for (auto entry = groups.lower_bound({shard});
       entry != groups.end() && entry->first.destination == shard; ++entry) {
    lowest_sequence = std::min(lowest_sequence, entry->second->sequence());
  }
  if (lowest_sequence != 0) position.set_released_group_sequence(lowest_sequence - 1);
}

void OutboxSender::propose_release(ShardId shard, proto::Release release) {
  release.set_destination_shard(to_number(shard));
  proto::Record record;
  *record.mutable_release_entries() = std::move(release);
  proposer_.propose(std::move(record));
}

// The planted bug: takes the groups back, although the destination may have imported them.
void OutboxSender::unseal_groups(ShardId shard) {
  proto::Record record;
  proto::Import& import = *record.mutable_import_entries();
  import.set_source_shard(to_number(shard));
  for (const auto& [key, group] : transfers_.sealed_groups) {
    if (key.destination == shard) *import.add_groups() = *group;
  }
  propose_release(shard, make_release(import));
  for (proto::SealedGroup& group : *import.mutable_groups()) {
    group.clear_sequence();
    for (proto::Object& object : *group.mutable_objects()) {
      if (object.holder() == 0) object.set_epoch(object.epoch() + 1);
    }
  }
  proposer_.propose(std::move(record));
}

}  // namespace nimbara::shard
