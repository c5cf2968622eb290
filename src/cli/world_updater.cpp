#include "cli/world_updater.h"

#include <fmt/format.h>

#include <iostream>
#include <thread>

#include "cli/commands.h"
#include "protocol/codec/districts.h"
#include "protocol/codec/type_lineage.h"
#include "protocol/data_import.pb.h"

namespace nimbara::cli {
namespace {

constexpr Duration status_interval = 25ms;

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

world::LevelBuilder make_level_builder(const std::filesystem::path& directory) {
  return {directory, get_default_thread_count(), [](const std::string& file) {
            std::cout << fmt::format("Baking the navmesh of {}.\n", file) << std::flush;
          }};
}

world::EditBarrier WorldUpdater::save_world(world::World world, world::LevelBuilder& levels,
                                            Duration timeout) {
  transfer_allowance_ = {};
  chunks_ =
      levels.add_assets(world, world.levels.empty() ? proto::WorldDefinition()
                                                    : fetch_definition(directory_shard, timeout));
  proto::WorldDefinition definition = update_first_shard(world, /*merges_history=*/false, timeout);
  // Each repetition follows a saved change of shard 0.
  while (true) {
    const CopyResult result = wait_for_copies(definition, timeout);
    if (result == CopyResult::equal) return {definition.version(), shard_count_};
    const std::uint64_t version = definition.version();
    definition = fetch_definition(ShardId{}, timeout);
    if (definition.version() != version) continue;  // A concurrent change may be the cause.
    if (result == CopyResult::missing_history) {
      definition = update_first_shard(world, /*merges_history=*/true, timeout);
      if (definition.version() != version) continue;
      throw LogUnavailable("a shard's type history has changed during the update");
    }
    // Only a higher version replaces one that shard 0 has lost.
    proto::ChangeDefinition change;
    *change.mutable_definition() = definition;
    change.mutable_definition()->set_version(version + 1);
    if (propose_change(change, timeout)) {
      std::cout << fmt::format("A shard has a different definition; raised the version to {}.\n",
                               version + 1)
                << std::flush;
    }
    definition = fetch_definition(ShardId{}, timeout);
  }
}

void WorldUpdater::wait_for_completion(world::EditBarrier& barrier, Duration timeout) {
  const Instant deadline = Instant::clock::now() + timeout + transfer_allowance_;
  while (true) {
    const std::vector<std::string> delays =
        barrier.process_statuses(clients_.fetch_statuses({}, timeout));
    if (delays.empty()) break;
    if (Instant::clock::now() >= deadline) {
      throw LogUnavailable(fmt::format("version {} is saved, but not yet in effect everywhere: {}",
                                       barrier.get_definition_version(), fmt::join(delays, "; ")));
    }
    std::this_thread::sleep_for(status_interval);
  }
  std::cout << fmt::format("Version {} is in effect everywhere.\n",
                           barrier.get_definition_version())
            << std::flush;
}

WorldUpdater::CopyResult WorldUpdater::wait_for_copies(const proto::WorldDefinition& definition,
                                                       Duration timeout) {
  CopyResult result = CopyResult::equal;
  std::vector<std::string> errors;
  for (std::uint32_t shard = 1; shard < shard_count_; ++shard) {
    try {
      result = std::max(result, wait_for_copy(definition, ShardId{shard}, timeout));
    } catch (const LogUnavailable& error) {
      errors.emplace_back(error.what());
    }
  }
  if (errors.empty()) return result;
  throw LogUnavailable(fmt::format("not every shard has version {} yet: {}", definition.version(),
                                   fmt::join(errors, "; ")));
}

// Each repetition follows a saved change, of this update or of a concurrent one.
proto::WorldDefinition WorldUpdater::update_first_shard(const world::World& world,
                                                        bool merges_history, Duration timeout) {
  while (true) {
    proto::WorldDefinition current = fetch_definition(ShardId{}, timeout);
    if (current.shard() != 0 || get_shard_count(current) != shard_count_) {
      throw std::runtime_error(
          fmt::format("the first replicas serve shard {} of {}; expected shard 0 of {}",
                      current.shard(), get_shard_count(current), shard_count_));
    }
    std::optional<world::PlannedChange> plan = world::plan_change(world, current);
    // An extension of a history that shard 0 has partly lost could never be merged.
    if (shard_count_ > 1 &&
        (merges_history ||
         (plan && !find_missing_history(plan->change.definition(), current).empty()))) {
      plan = world::plan_change(world, current, fetch_other_definitions(timeout));
    }
    if (!plan) {
      std::cout << fmt::format("The world is up to date at version {}.\n", current.version())
                << std::flush;
      return current;
    }
    if (!plan->types_with_added_on_create.empty() && !allows_skipped_on_create_) {
      throw std::runtime_error(fmt::format(
          "the type {} has an additional unnamed on_create, which its existing objects would not "
          "run. To run it for them, register it with the option {{name = \"NAME\"}}. To skip them, "
          "run `nimbara apply --skip-existing-objects`",
          plan->types_with_added_on_create.front()));
    }
    const std::vector<world::PlannedChange> steps =
        world::plan_further_changes(world, std::move(*plan), chunks_);
    // The log checks the keys of each change only when it saves that change.
    if (const auto key = find_taken_key(std::span(steps).subspan(1), timeout)) {
      // A concurrent update may have created that placement.
      if (fetch_definition(ShardId{}, timeout).version() != current.version()) continue;
      throw std::runtime_error(
          fmt::format("the log refused the world files: key '{}' is taken", *key));
    }
    for (const world::PlannedChange& step : steps) {
      if (!propose_change(step.change, timeout)) break;
      print_change(step);
      if (!step.has_remaining_placements) return step.change.definition();
    }
  }
}

std::optional<std::string> WorldUpdater::find_taken_key(std::span<const world::PlannedChange> steps,
                                                        Duration timeout) {
  for (const world::PlannedChange& step : steps) {
    proto::RowRequest request;
    for (const proto::Object& object : step.change.new_objects()) {
      if (!object.data().unique_key().empty()) request.add_unique_keys(object.data().unique_key());
    }
    if (request.unique_keys().empty()) continue;
    proto::ToReplica message;
    message.set_row_request(request.SerializeAsString());
    const auto answer =
        clients_.get_client(directory_shard).send_request(std::move(message), timeout);
    if (!answer) throw_missing_leader(directory_shard, timeout);
    proto::RowReply reply;
    if (!reply.ParseFromString(answer->row_reply()) ||
        reply.key_owners_size() != request.unique_keys_size())
      throw LogUnavailable("the log has answered the request for unique keys with another reply");
    for (int index = 0; index < reply.key_owners_size(); ++index) {
      if (reply.key_owners(index) != 0) return request.unique_keys(index);
    }
  }
  return std::nullopt;
}

// Only shard 0's leader sends a copy, because a forced recovery of shard 0 fences its messages.
WorldUpdater::CopyResult WorldUpdater::wait_for_copy(proto::WorldDefinition definition,
                                                     ShardId shard, Duration timeout) {
  definition.set_shard(to_number(shard));
  while (true) {
    const proto::WorldDefinition current = fetch_definition(shard, timeout);
    if (!find_missing_history(current, definition).empty()) return CopyResult::missing_history;
    if (current.version() >= definition.version()) {
      return definition.SerializeAsString() == current.SerializeAsString() ? CopyResult::equal
                                                                           : CopyResult::different;
    }
    wait_for_version(definition.version(), shard, timeout);
  }
}

void WorldUpdater::wait_for_version(std::uint64_t version, ShardId shard, Duration timeout) {
  const Instant deadline = Instant::clock::now() + timeout + transfer_allowance_;
  while (true) {
    const auto status = clients_.get_client(shard).fetch_status({}, timeout);
    if (!status) throw_missing_leader(shard, timeout);
    if (status->definition_version() >= version) return;
    if (Instant::clock::now() >= deadline) {
      throw LogUnavailable(fmt::format("shard {} has not received it from shard 0 within {} s",
                                       to_number(shard), to_seconds(timeout)));
    }
    std::this_thread::sleep_for(status_interval);
  }
}

std::vector<proto::WorldDefinition> WorldUpdater::fetch_other_definitions(Duration timeout) {
  std::vector<proto::WorldDefinition> definitions;
  try {
    for (std::uint32_t shard = 1; shard < shard_count_; ++shard)
      definitions.push_back(fetch_definition(ShardId{shard}, timeout));
  } catch (const LogUnavailable& error) {
    throw LogUnavailable(fmt::format("an edit of the types needs every shard: {}", error.what()));
  }
  return definitions;
}

proto::WorldDefinition WorldUpdater::fetch_definition(ShardId shard, Duration timeout) {
  proto::StatusRequest request;
  request.set_includes_objects(true);
  const auto status = clients_.get_client(shard).fetch_status(request, timeout);
  if (!status) throw_missing_leader(shard, timeout);
  return status->definition();
}

void WorldUpdater::upload_chunks(const proto::WorldDefinition& definition, Duration timeout) {
  if (assets::list_chunks(definition).empty()) return;
  proto::StatusRequest request;
  request.set_includes_chunk_hashes(true);
  const auto status = clients_.get_client(directory_shard).fetch_status(request, timeout);
  if (!status) throw_missing_leader(directory_shard, timeout);
  assets::ChunkMap stored_chunks;
  for (const std::string& hash : status->chunk_hashes())
    stored_chunks.try_emplace(assets::decode_hash(hash));
  const auto missing_hashes = assets::list_missing_chunks(definition, stored_chunks);
  if (missing_hashes.empty()) return;
  const std::string_view subject = !definition.has_client_directory() ? "level"
                                   : definition.levels().empty()      ? "client file"
                                                                      : "client file or level";
  std::cout << fmt::format("Uploading {}{} chunks: {}.\n", subject,
                           definition.pending_changes().empty() ? "" : " and placement",
                           missing_hashes.size())
            << std::flush;
  for (const assets::Hash& hash : missing_hashes) {
    if (!chunks_.contains(hash))
      throw LogUnavailable("a concurrent edit has replaced the levels; repeat the command");
    const Instant next_chunk_time = Instant::clock::now() + assets::chunk_interval;
    proto::Record record;
    record.mutable_store_chunk()->set_data(*chunks_.at(hash));
    propose_record(std::move(record), timeout);
    transfer_allowance_ += 2 * assets::chunk_interval;
    std::this_thread::sleep_until(next_chunk_time);
  }
}

bool WorldUpdater::propose_change(const proto::ChangeDefinition& change, Duration timeout) {
  proto::Record record;
  *record.mutable_change_definition() = change;
  while (true) {
    upload_chunks(change.definition(), timeout);
    // A concurrent change of the definition drops the uploaded chunks.
    const proto::Verdict verdict = propose_record(record, timeout);
    if (verdict != proto::VERDICT_MISSING_CHUNK) return verdict == proto::VERDICT_ACCEPTED;
  }
}

proto::Verdict WorldUpdater::propose_record(proto::Record record, Duration timeout) {
  const auto reply = clients_.get_client(directory_shard).propose(std::move(record), timeout);
  if (!reply) throw_missing_leader(directory_shard, timeout);
  const proto::Verdict verdict = reply->verdict();
  if (verdict == proto::VERDICT_ACCEPTED || verdict == proto::VERDICT_STALE_DEFINITION ||
      verdict == proto::VERDICT_MISSING_CHUNK) {
    return verdict;
  }
  throw std::runtime_error("the log refused the world files: " + reply->rejection_detail());
}

}  // namespace nimbara::cli
