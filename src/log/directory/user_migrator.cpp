#include "log/directory/user_migrator.h"

#include "protocol/codec/accounts.h"
#include "protocol/codec/districts.h"

namespace nimbara::shard {
namespace {

// By then the other shards have connected to a new leader, and an import has ended.
constexpr Duration start_delay = 2s;
constexpr Duration slice_interval = 20ms;
constexpr int max_slice_character_count = 1'024;
constexpr int max_slice_user_count = 64;
// The pass pauses at this many, such as while a district is down.
constexpr std::size_t max_job_count = 1'024;

std::size_t count_recoveries(const TransferState& transfers) {
  std::size_t count = transfers.recovery_ids.size();
  for (const auto& [shard, sequences] : transfers.sequences) count += sequences.recovery_ids_size();
  return count;
}

}  // namespace

UserMigrator::UserMigrator(const Authority& authority, UserDirectory& users, Instant now)
    : authority_(authority),
      users_(users),
      recovery_count_(count_recoveries(authority.get_metadata().transfers)) {
  const proto::WorldDefinition& definition = *authority.get_metadata().definition;
  if (ShardId{definition.shard()} != directory_shard) return;
  detect_import(now);
  if (rowless_count_ > 0 || recovery_count_ > 0)
    slice_time_ = get_shard_count(definition) == 1 ? now : now + start_delay;
}

void UserMigrator::detect_import(Instant now) {
  const AuthorityState& state = authority_.get_state();
  const auto count = static_cast<std::int64_t>(state.keys.get_character_count()) -
                     static_cast<std::int64_t>(state.metadata.users.get_character_count());
  if (count <= std::exchange(rowless_count_, count) ||
      ShardId{state.metadata.definition->shard()} != directory_shard) {
    return;
  }
  unvisited_characters_.reset();
  slice_time_ = now + start_delay;
}

void UserMigrator::handle_applied() {
  const ShardMetadata& metadata = authority_.get_metadata();
  const std::size_t count = count_recoveries(metadata.transfers);
  if (ShardId{metadata.definition->shard()} != directory_shard ||
      std::exchange(recovery_count_, count) == count) {
    return;
  }
  unvisited_characters_.reset();
  slice_time_ = Instant::min();
}

Instant UserMigrator::poll(Instant now) {
  detect_import(now);
  if (now < slice_time_) return slice_time_;
  if (users_.get_job_count() >= max_job_count) return slice_time_ = now + slice_interval;
  const AuthorityState& state = authority_.get_state();
  if (!unvisited_characters_) {
    unvisited_characters_ = state.keys.sample_owners(account_key_prefix, SIZE_MAX, SIZE_MAX);
  }
  std::vector<ObjectId>& characters = *unvisited_characters_;
  for (int count = 0, user_count = 0; count < max_slice_character_count &&
                                      user_count < max_slice_user_count && !characters.empty();
       ++count, characters.pop_back()) {
    const ObjectId id = characters.back();
    const bool has_row = state.metadata.users.find_user(id) != ObjectId{};
    if ((has_row && recovery_count_ == 0) || !state.keys.has_key(id)) continue;
    const std::optional<AccountKey> key = parse_account_key(state.keys.get_key(id));
    if (!key) continue;
    has_row ? users_.request_verification(std::string{key->account})
            : users_.request_completion(std::string{key->account}, /*may_wake=*/false);
    ++user_count;
  }
  if (characters.empty()) characters.shrink_to_fit();
  return slice_time_ = characters.empty() ? Instant::max() : now + slice_interval;
}

}  // namespace nimbara::shard
