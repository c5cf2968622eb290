#include "authority/repair/cut_repair.h"

#include <fmt/core.h>

#include <algorithm>
#include <functional>

#include "authority/apply/authority.h"
#include "authority/repair/duplicate_remover.h"
#include "authority/repair/executed_commands.h"
#include "authority/repair/tombstone_builder.h"
#include "authority/state/cut_verification.h"

namespace nimbara {
namespace {

using States = std::vector<proto::ShardState>;

// Above the number of edits that lost records can have had.
constexpr std::uint64_t skipped_definition_version_count = 10'000;

void append_gaps(std::span<const AuthoritySnapshot> shards, std::uint32_t subject,
                 std::vector<std::string>& gaps) {
  for (std::uint32_t dependent = 0; dependent < shards.size(); ++dependent) {
    if (dependent == subject) continue;
    std::ranges::move(
        list_cut_gaps(shards[subject].metadata, ShardId{dependent},
                      describe_dependencies(shards[dependent].metadata, ShardId{subject})),
        std::back_inserter(gaps));
  }
}

// Visits a lent root twice: in its shard, and in its loan.
void visit_objects(States& states,
                   const std::function<void(const proto::ShardState&, proto::Object&)>& visit) {
  for (proto::ShardState& state : states) {
    for (proto::Object& object : *state.mutable_objects()) visit(state, object);
    for (proto::Message& message : *state.mutable_messages()) {
      for (proto::Object& item : *message.mutable_items()) visit(state, item);
      if (!message.has_loan()) continue;
      for (proto::Object& root : *message.mutable_loan()->mutable_roots()) visit(state, root);
    }
  }
}

// Only a tombstone or a key is evidence of an object that no shard has.
void report_lost_objects(RepairedCut& cut) {
  std::map<std::uint64_t, std::string> lost_keys;
  for (const proto::ShardState& state : cut.states) {
    for (const proto::Tombstone& tombstone : state.tombstones()) {
      if (tombstone.has_destination_shard()) lost_keys.try_emplace(tombstone.object());
    }
    for (const proto::ClaimKey& claim : state.remote_keys())
      lost_keys[claim.object()] = claim.key();
  }
  for (const proto::ShardState& state : cut.states) {
    for (const proto::ForwardedMessage& notice : state.forwarded_messages())
      lost_keys.erase(notice.deleted_object());
  }
  visit_objects(cut.states, [&](const auto&, const auto& object) { lost_keys.erase(object.id()); });
  for (const auto& [id, key] : lost_keys) {
    cut.losses.push_back(fmt::format("object {}{} is in no shard, and is lost with its contents",
                                     id,
                                     key.empty() ? "" : fmt::format(" with the key '{}'", key)));
  }
}

// Returns the messages that their targets' shards have had, also in lost records.
std::set<std::uint64_t> list_imported_messages(const States& states, const Arrivals& arrivals) {
  std::set<std::uint64_t> ids;
  for (const proto::ShardState& state : states) {
    for (const proto::Message& message : state.messages()) ids.insert(message.id());
  }
  for (const proto::ForwardedMessage& forwarded : arrivals.messages)
    ids.insert(forwarded.message().id());
  return ids;
}

// The repair drops an item that only a merged loan has had.
void erase_dropped_items(States& states, const Arrivals& arrivals,
                         std::vector<KeptEffects::CreatedItem>& items) {
  std::set<std::uint64_t> dropped_ids;
  for (const KeptEffects::CreatedItem& item : items) {
    if (!arrivals.deleted_copies.contains({item.shard, item.id})) dropped_ids.insert(item.id);
  }
  visit_objects(states, [&](const auto&, const auto& object) { dropped_ids.erase(object.id()); });
  std::erase_if(items, [&](const auto& item) { return dropped_ids.contains(item.id); });
}

// Lost records may have freed a key, so an owner in a fenced shard yields to any other. Every open
// claim is decided again.
void rebuild_key_directory(RepairedCut& cut) {
  struct Owner {
    bool is_log_complete = false;
    std::uint64_t id = 0;
  };
  std::map<std::string, Owner> owners;
  visit_objects(cut.states, [&](const proto::ShardState& state, const proto::Object& object) {
    if (object.data().unique_key().empty()) return;
    Owner& owner = owners[object.data().unique_key()];
    if (std::pair(!state.is_fenced(), object.id()) > std::pair(owner.is_log_complete, owner.id))
      owner = {!state.is_fenced(), object.id()};
  });
  proto::ShardState& directory = cut.states.front();
  directory.clear_remote_keys();
  directory.clear_open_key_claims();
  directory.clear_contested_key_claims();
  visit_objects(cut.states, [&](const proto::ShardState& state, proto::Object& object) {
    const std::string& key = object.data().unique_key();
    if (!key.empty() && owners.at(key).id != object.id()) {
      cut.losses.push_back(fmt::format("object {} loses the key '{}' to object {}", object.id(),
                                       key, owners.at(key).id));
      object.mutable_data()->clear_unique_key();
    } else if (!key.empty() && &state != &directory) {
      proto::ClaimKey& grant = *directory.add_remote_keys();
      grant.set_key(key);
      grant.set_object(object.id());
    }
    for (const proto::KeyClaim& claim : object.data().key_claims()) {
      if (object.data().borrower() != 0) break;  // The loan has the current claims.
      directory.add_open_key_claims(claim.id());
      proto::KeyClaimNotice& notice = *directory.add_contested_key_claims();
      notice.set_claim(claim.id());
      notice.set_object(object.id());
      notice.set_key(claim.key());
    }
  });
}

// An account's latest copy may be in another shard than the list that has it.
void rebuild_recovery_accounts(States& states) {
  std::set<std::uint64_t> ids;
  for (proto::ShardState& state : states) {
    ids.insert(state.recovery_accounts().begin(), state.recovery_accounts().end());
    for (const proto::SealedGroup& group : state.sealed_groups()) {
      if (group.is_recovery_account()) ids.insert(group.objects(0).id());
    }
    state.clear_recovery_accounts();
  }
  for (proto::ShardState& state : states) {
    for (const proto::Object& object : state.objects()) {
      if (ids.contains(object.id())) state.add_recovery_accounts(object.id());
    }
  }
}

void copy_newest_definition(States& states) {
  const proto::ShardState& newest = *std::ranges::max_element(
      states, {}, [](const proto::ShardState& state) { return state.definition().version(); });
  for (std::uint32_t shard = 0; shard < states.size(); ++shard) {
    if (&states[shard] == &newest) continue;
    (*states[shard].mutable_definition() = newest.definition()).set_shard(shard);
    *states[shard].mutable_asset_chunks() = newest.asset_chunks();
  }
}

// Shard 0 may have lost an edit that no shard has copied. The objects and messages that have left
// shard 0 since would await that version of the scripts or of a level.
void skip_definition_versions(States& states) {
  for (proto::ShardState& state : states) {
    state.mutable_definition()->set_version(state.definition().version() +
                                            skipped_definition_version_count);
  }
}

}  // namespace

RepairedCut repair_cut(std::span<const AuthoritySnapshot> shards,
                       const std::function<std::vector<TransferLog>()>& read_logs) {
  RepairedCut cut;
  append_gaps(shards, /*subject=*/0, cut.gaps);
  const bool may_lack_edits = !cut.gaps.empty();
  for (std::uint32_t shard = 1; shard < shards.size(); ++shard)
    append_gaps(shards, shard, cut.gaps);
  cut.states.resize(shards.size());
  std::ranges::transform(shards, cut.states.begin(), &AuthoritySnapshot::to_proto);
  const bool reads_logs = read_logs && !cut.gaps.empty();
  std::vector<TransferLog> logs = reads_logs ? read_logs() : std::vector<TransferLog>();
  if (reads_logs) cut.former_roots = collect_former_roots(cut.states, logs);
  TransferRepair transfers(shards, std::move(logs));
  GoodsLedger ledger;
  const bool checks_totals = reads_logs && transfers.add_unmatched_entries(ledger, cut.losses);
  if (checks_totals) ledger.add_states(cut.states, GoodsLedger::Source::surviving);
  const Arrivals arrivals = transfers.collect_lost_imports(cut.losses);
  transfers.erase_sent_messages(cut.states, cut.losses);
  cut.kept_effects = transfers.list_kept_effects();
  cut.kept_effects.created_items = transfers.list_created_items(cut.states);
  const std::set<std::uint64_t> imported_message_ids = list_imported_messages(cut.states, arrivals);
  // A forced recovery of release 0.4.0 may have left duplicates without a gap.
  std::ranges::move(remove_duplicates(cut.states, arrivals), std::back_inserter(cut.losses));
  transfers.debit_senders(cut.states, cut.losses);
  erase_dropped_items(cut.states, arrivals, cut.kept_effects.created_items);
  remove_executed_commands(cut.states, cut.kept_effects, imported_message_ids, cut.losses);
  if (checks_totals) std::move(ledger).reconcile_goods(cut.states, cut.former_roots, cut.losses);
  if (cut.gaps.empty() && cut.losses.empty()) {
    std::ranges::transform(shards, cut.states.begin(), &AuthoritySnapshot::to_packed_proto);
  } else {
    report_lost_objects(cut);
    rebuild_tombstones(cut.states);
    rebuild_key_directory(cut);
    rebuild_recovery_accounts(cut.states);
    copy_newest_definition(cut.states);
    if (may_lack_edits) skip_definition_versions(cut.states);
    for (proto::ShardState& state : cut.states) {
      state.clear_sealed_groups();
      state.clear_forwarded_messages();
      state.clear_shard_sequences();
      state.clear_index_parts();  // The next leader fills the indexes from the repaired objects.
      state = Authority(state).take_snapshot().to_proto();  // Validates and sorts it.
    }
  }
  for (proto::ShardState& state : cut.states) {
    state.clear_is_fenced();
    state.clear_surviving_index();
    state.clear_surviving_term();
  }
  return cut;
}

}  // namespace nimbara
