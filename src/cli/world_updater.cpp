#include "cli/world_updater.h"

#include <fmt/format.h>

#include <iostream>

#include "protocol/districts.h"
#include "world/type_history.h"

namespace nimbara::cli {
namespace {

void print_change(const world::PlannedChange& plan) {
  for (const std::string& key : plan.edited_keys) {
    std::cout << fmt::format(
        "placements.{} was edited, but its object exists already and stays as it is. A new key "
        "creates another.\n",
        key);
  }
  std::cout << fmt::format("Applied the world files as version {}; new placements: {}.\n",
                           plan.change.definition().version(), plan.created_keys.size())
            << std::flush;
}

[[noreturn]] void throw_missing_leader(ShardId shard, Duration timeout) {
  throw LogUnavailable(fmt::format("no log leader of shard {} answered within {} s",
                                   to_number(shard), to_seconds(timeout)));
}

}  // namespace

void WorldUpdater::update_world(const world::World& world, Duration timeout) {
  proto::ChangeDefinition change;
  proto::WorldDefinition& definition = *change.mutable_definition();
  definition = update_first_shard(world, timeout);
  // A restore by a release up to 0.3.0 could leave a shard with a version that shard 0 never had,
  // which only a higher version replaces. If a concurrent update is the cause, the proposal is
  // stale.
  while (!update_other_shards(definition, timeout)) {
    definition.set_version(definition.version() + 1);
    if (!propose_change(change, timeout)) return;
    std::cout << fmt::format("A shard has a different definition; raised the version to {}.\n",
                             definition.version())
              << std::flush;
  }
}

bool WorldUpdater::update_other_shards(const proto::WorldDefinition& definition, Duration timeout) {
  bool is_consistent = true;
  std::vector<std::string> errors;
  for (std::uint32_t shard = 1; shard < shard_count_; ++shard) {
    try {
      is_consistent &= copy_definition(definition, ShardId{shard}, timeout);
    } catch (const LogUnavailable& error) {
      errors.emplace_back(error.what());
    }
  }
  if (errors.empty()) return is_consistent;
  throw LogUnavailable(fmt::format("not every shard has version {} yet: {}", definition.version(),
                                   fmt::join(errors, "; ")));
}

// Each repetition follows a saved change, of this update or of a concurrent one.
proto::WorldDefinition WorldUpdater::update_first_shard(const world::World& world,
                                                        Duration timeout) {
  while (true) {
    proto::WorldDefinition current = fetch_definition(ShardId{}, timeout);
    if (current.shard() != 0 || get_shard_count(current) != shard_count_) {
      throw std::runtime_error(
          fmt::format("the first replicas serve shard {} of {}; expected shard 0 of {}",
                      current.shard(), get_shard_count(current), shard_count_));
    }
    const std::optional<world::PlannedChange> plan = world::plan_change(world, current);
    if (!plan) {
      std::cout << fmt::format("The world is up to date at version {}.\n", current.version())
                << std::flush;
      return current;
    }
    if (!propose_change(plan->change, timeout)) continue;
    print_change(*plan);
    if (!plan->has_remaining_placements) return plan->change.definition();
  }
}

bool WorldUpdater::copy_definition(proto::WorldDefinition definition, ShardId shard,
                                   Duration timeout) {
  const proto::WorldDefinition current = fetch_definition(shard, timeout);
  if (const std::string conflict = world::find_history_conflict(current, definition);
      !conflict.empty()) {
    // A concurrent update may have given the shard a descendant of `definition`.
    if (fetch_definition(ShardId{}, timeout).version() != definition.version()) return true;
    throw std::runtime_error(fmt::format("shard {} keeps a definition that shard 0 has lost: {}",
                                         to_number(shard), conflict));
  }
  if (current.version() >= definition.version()) {
    definition.set_shard(current.shard());
    definition.set_version(current.version());
    return definition.SerializeAsString() == current.SerializeAsString();
  }
  definition.set_shard(to_number(shard));
  proto::ChangeDefinition change;
  *change.mutable_definition() = std::move(definition);
  std::ignore = propose_change(change, timeout);
  return true;
}

proto::WorldDefinition WorldUpdater::fetch_definition(ShardId shard, Duration timeout) {
  proto::StatusRequest request;
  request.set_includes_objects(true);
  const auto status = clients_.get_client(shard).fetch_status(request, timeout);
  if (!status) throw_missing_leader(shard, timeout);
  return status->definition();
}

bool WorldUpdater::propose_change(const proto::ChangeDefinition& change, Duration timeout) {
  const ShardId shard{change.definition().shard()};
  proto::Record record;
  *record.mutable_change_definition() = change;
  const auto reply = clients_.get_client(shard).propose(record, timeout);
  if (!reply) throw_missing_leader(shard, timeout);
  if (reply->verdict() == proto::VERDICT_ACCEPTED) return true;
  if (reply->verdict() == proto::VERDICT_STALE_DEFINITION) return false;
  throw std::runtime_error("the log refused the world files: " + reply->rejection_detail());
}

}  // namespace nimbara::cli
