#include "authority/reshard/city_merger.h"

#include <fmt/core.h>

#include "authority/apply/key_registrar.h"
#include "authority/editor/message_operations.h"
#include "authority/editor/store_editor.h"
#include "authority/reshard/handled_fields.h"
#include "authority/state/cut_verification.h"
#include "protocol/codec/districts.h"

namespace nimbara {
namespace {

[[noreturn]] void throw_inconsistent_cut(const std::string& cause) {
  throw std::runtime_error(fmt::format(
      "the shard count can't change, because the shards form no consistent cut: {}. `nimbara "
      "restore --from-replicas` repairs that",
      cause));
}

class CityMerger {
 public:
  explicit CityMerger(std::span<const Authority* const> shards)
      : shards_(shards),
        directory_{.metadata = shards.front()->get_metadata(),
                   .keys = shards.front()->get_state().keys} {}

  MergedCity merge_shards() && {
    for (const Authority* shard : shards_) {
      check_dependencies(shard->get_metadata());
      const proto::ShardState state = shard->take_snapshot().to_proto();
      check_fields_are_handled(state);
      add_common_fields(state);
      add_own_fields(state);
      for (const proto::Object& object : state.objects())
        add_object(object, /*is_live_root=*/object.session() != 0);
      for (const proto::Message& message : state.messages()) {
        const bool has_target = shard->get_store().has_root(ObjectId{message.target()});
        add_message(message, has_target ? city_.messages : unrouted_messages_);
      }
      for (const std::uint64_t id : state.recovery_accounts()) add_recovery_account(ObjectId{id});
      add_sealed_groups(state);
      add_forwarded_messages(state);
    }
    // A sender's earlier message is further along its route.
    std::ranges::move(forwarded_messages_, std::back_inserter(city_.messages));
    std::ranges::move(unrouted_messages_, std::back_inserter(city_.messages));
    write_key_directory();
    return std::move(city_);
  }

 private:
  void check_dependencies(const ShardMetadata& subject) const {
    const ShardId shard{subject.definition->shard()};
    for (std::uint32_t other = 0; other < shards_.size(); ++other) {
      if (ShardId{other} == shard) continue;
      const std::vector<std::string> gaps = list_cut_gaps(
          subject, ShardId{other}, describe_dependencies(shards_[other]->get_metadata(), shard));
      if (!gaps.empty()) throw_inconsistent_cut(gaps.front());
    }
  }

  void add_common_fields(const proto::ShardState& state) {
    proto::ShardState& common = city_.common_fields;
    if (!common.has_definition()) {  // Shard 0 has the newest one.
      *common.mutable_definition() = state.definition();
      *common.mutable_asset_chunks() = state.asset_chunks();
    }
    common.set_rules_version(std::max(common.rules_version(), state.rules_version()));
    common.set_world_time_us(std::max(common.world_time_us(), state.world_time_us()));
    // The loader of a state keeps the current value of each name.
    common.mutable_world_fields()->MergeFrom(state.world_fields());
  }

  void add_own_fields(const proto::ShardState& state) {
    proto::ShardState& own = city_.own_fields.emplace_back();
    own.set_index(state.index());
    own.set_last_session(state.last_session());
    own.set_last_counter(state.last_counter());
    *own.mutable_leader_starts() = state.leader_starts();
    *own.mutable_lineage() = state.lineage();
    (*own.mutable_map() = state.map()).clear_partitions();
    // Only shard 0, which is never retired, has these.
    *own.mutable_player_slots() = state.player_slots();
    *own.mutable_row_pages() = state.row_pages();
    *own.mutable_console_pages() = state.console_pages();
  }

  void add_object(const proto::Object& message, bool is_live_root) {
    Object object = from_proto(message);
    if (city_.store.contains(object.id))
      throw_inconsistent_cut(fmt::format("object {} has two copies", message.id()));
    object.session = is_live_root ? genesis_session : SessionId{};
    object.partition = {};
    object.grant_index = {};
    city_.store.put(std::move(object));
  }

  // As when a borrower leaves its shard: the loan keeps its outcome, and a waiting request repeats.
  static void add_message(const proto::Message& message, std::vector<proto::Message>& messages) {
    const bool is_open_loan = message.has_loan() && !message.is_returned();
    messages.push_back(is_open_loan ? *make_returned_message(message) : message);
  }

  void add_recovery_account(ObjectId id) {
    if (std::ranges::count(city_.recovery_accounts, id) == 0) city_.recovery_accounts.push_back(id);
  }

  void add_sealed_groups(const proto::ShardState& state) {
    for (const proto::SealedGroup& group : state.sealed_groups()) {
      check_fields_are_handled(group);
      const Authority& destination = *shards_[group.destination_shard()];
      const SealedGroupKey key = get_outbox_key(group);
      const bool is_imported = group.sequence() == 0
                                   ? destination.locate_object(key.first_object).epoch >= key.epoch
                                   : destination.get_metadata().transfers.has_imported_group(
                                         ShardId{state.definition().shard()}, group.sequence());
      if (is_imported) continue;
      for (const proto::Object& object : group.objects())
        add_object(object, /*is_live_root=*/object.holder() == 0);
      if (group.is_recovery_account()) add_recovery_account(key.first_object);
    }
  }

  // The notices for other shards than the directory only remove tombstones.
  void add_forwarded_messages(const proto::ShardState& state) {
    const ShardId source{state.definition().shard()};
    for (const proto::ForwardedMessage& forwarded : state.forwarded_messages()) {
      check_fields_are_handled(forwarded);
      const ShardMetadata& destination = shards_[forwarded.destination_shard()]->get_metadata();
      if (forwarded.sequence() <= destination.transfers.get_last_imported_sequence(source))
        continue;
      if (forwarded.has_message()) {
        add_message(forwarded.message(), forwarded_messages_);
      } else if (ShardId{forwarded.destination_shard()} == directory_shard) {
        apply_directory_notice(forwarded);
      }
    }
  }

  void apply_directory_notice(const proto::ForwardedMessage& notice) {
    ApplyResult result;
    KeyRegistrar registrar(directory_, result);
    if (notice.key_claim().object() != 0) return registrar.apply_claim_notice(notice.key_claim());
    registrar.release_key(ObjectId{std::max(notice.deleted_object(), notice.deleted_key_owner())});
  }

  // Any object may leave shard 0, so remote_keys gets every key of the directory.
  void write_key_directory() {
    TransferState& transfers = directory_.metadata.transfers;
    const auto export_key = [&](ObjectId id) {
      if (directory_.keys.has_key(id)) transfers.remote_keys.put(id, directory_.keys.get_key(id));
    };
    for (const Object& object : std::as_const(city_.store).get_elements()) export_key(object.id);
    for (const proto::Message& message : city_.messages) {
      for (const proto::Object& item : message.items()) export_key(ObjectId{item.id()});
    }
    proto::ShardState stored;
    store_transfer_state(transfers, stored);
    proto::ShardState& own = city_.own_fields.front();
    directory_.metadata.users.save_rows(own);
    own.mutable_remote_keys()->Swap(stored.mutable_remote_keys());
    own.mutable_open_key_claims()->Swap(stored.mutable_open_key_claims());
    own.mutable_contested_key_claims()->Swap(stored.mutable_contested_key_claims());
  }

  std::span<const Authority* const> shards_;
  AuthorityState directory_;  // A copy of shard 0 without its store.
  MergedCity city_;
  std::vector<proto::Message> forwarded_messages_;
  std::vector<proto::Message> unrouted_messages_;
};

}  // namespace

MergedCity merge_city(std::span<const Authority* const> shards) {
  return CityMerger(shards).merge_shards();
}

}  // namespace nimbara
