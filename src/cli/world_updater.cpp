#include "cli/world_updater.h"

#include <fmt/format.h>

#include <iostream>

#include "protocol/districts.h"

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
  const proto::WorldDefinition definition = update_first_shard(world, timeout);
  std::vector<std::string> errors;
  for (std::uint32_t shard = 1; shard < shard_count_; ++shard) {
    try {
      copy_definition(definition, ShardId{shard}, timeout);
    } catch (const LogUnavailable& error) {
      errors.emplace_back(error.what());
    }
  }
  if (errors.empty()) return;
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

void WorldUpdater::copy_definition(proto::WorldDefinition definition, ShardId shard,
                                   Duration timeout) {
  if (fetch_definition(shard, timeout).version() >= definition.version()) return;
  definition.set_shard(to_number(shard));
  proto::ChangeDefinition change;
  *change.mutable_definition() = std::move(definition);
  std::ignore = propose_change(change, timeout);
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
