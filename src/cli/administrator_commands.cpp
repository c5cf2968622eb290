#include <fmt/format.h>

#include <algorithm>
#include <iostream>
#include <thread>

#include "auth/token.h"
#include "cli/administrator_access.h"
#include "cli/status_table.h"
#include "cli/termination_signals.h"
#include "cli/world_updater.h"
#include "operations/map/live_map.h"
#include "storage/posix_file_system.h"
#include "world/saved_file.h"

namespace nimbara::cli {
namespace {

// Returns the shard that has a member at `address`. The log confirms the removal of any non-member,
// which would hide a mistyped address.
ShardId find_member_shard(const RemoveReplicaArguments& arguments, const ShardAddresses& shards,
                          CityStatusClient& city) {
  const Duration timeout = from_seconds(arguments.timeout_s);
  // After it, a shard without a leader no longer delays the removal of another shard's member.
  const Duration first_timeout = std::min<Duration>(1s, timeout / 2);
  CityStatus statuses;
  std::vector<std::string> members;
  for (const Duration attempt_timeout : {first_timeout, timeout - first_timeout}) {
    statuses = city.fetch_statuses({}, attempt_timeout);
    members.clear();
    for (std::size_t shard = 0; shard < shards.size(); ++shard) {
      if (!statuses[shard]) continue;
      for (const auto& replica : statuses[shard]->replicas()) {
        if (replica.address() == arguments.address)
          return ShardId{static_cast<std::uint32_t>(shard)};
        members.push_back(replica.address());
      }
    }
  }
  for (std::size_t shard = 0; shard < shards.size(); ++shard) {
    if (statuses[shard]) continue;
    throw std::runtime_error(describe_missing_leader(shards[shard], arguments.timeout_s));
  }
  throw std::runtime_error(fmt::format("{} is not a member; the members are {}", arguments.address,
                                       fmt::join(members, ", ")));
}

}  // namespace

void run_apply(const ApplyArguments& arguments) {
  const world::World world = world::load_world(arguments.cluster.directory);
  const Duration timeout = from_seconds(arguments.timeout_s);
  WorldUpdater updater(find_shard_addresses(arguments.cluster, arguments.timeout_s),
                       load_credentials(arguments.cluster));
  if (arguments.skips_existing_objects) updater.allow_skipped_on_create();
  world::LevelBuilder levels = make_level_builder(arguments.cluster.directory);
  world::retry_until_saved([&] {
    world::EditBarrier barrier = updater.save_world(world, levels, timeout);
    if (!arguments.skips_wait) updater.wait_for_completion(barrier, timeout);
  });
}

void run_status(const StatusArguments& arguments) {
  const Instant deadline = Instant::clock::now() + from_seconds(arguments.timeout_s);
  const ShardAddresses shards = find_shard_addresses(arguments.cluster, arguments.timeout_s);
  const CityStatus statuses = CityStatusClient(shards, load_credentials(arguments.cluster))
                                  .fetch_statuses({}, deadline - Instant::clock::now());
  std::vector<std::string> errors;
  for (std::size_t shard = 0; shard < shards.size(); ++shard) {
    if (!statuses[shard]) {
      errors.push_back(describe_missing_leader(shards[shard], arguments.timeout_s));
      if (arguments.is_json && shards.size() > 1) std::cout << "null\n";
    } else if (arguments.is_json) {
      std::cout << format_json(*statuses[shard]) << "\n";
    } else {
      if (shards.size() > 1) std::cout << fmt::format("{}SHARD {}\n", shard > 0 ? "\n" : "", shard);
      std::cout << format_status_table(*statuses[shard]);
    }
  }
  if (!errors.empty()) throw std::runtime_error(fmt::to_string(fmt::join(errors, "; ")));
}

void run_remove_replica(const RemoveReplicaArguments& arguments) {
  using Reply = proto::RemoveReplicaReply;
  constexpr Duration retry_interval = 100ms;
  // A new leader refuses until enough followers have connected to it, and removing the leader
  // always elects one. So only a refusal that lasts this long is final.
  constexpr Duration refusal_timeout = 5s;
  Instant refusal_deadline = Instant::max();
  const ShardAddresses shards = find_shard_addresses(arguments.cluster, arguments.timeout_s);
  CityStatusClient city(shards, load_credentials(arguments.cluster));
  StatusClient& client = city.get_client(find_member_shard(arguments, shards, city));
  const Instant deadline = Instant::clock::now() + from_seconds(arguments.timeout_s);
  std::string reason = "no log leader answered";
  while (const auto reply =
             client.remove_replica(arguments.address, deadline - Instant::clock::now())) {
    if (reply->status() == Reply::STATUS_DONE) {
      std::cout << "Removed " << arguments.address << "\n";
      return;
    }
    reason = reply->reason();
    const Instant now = Instant::clock::now();
    refusal_deadline = reply->status() == Reply::STATUS_REFUSED
                           ? std::min(refusal_deadline, now + refusal_timeout)
                           : Instant::max();
    if (now >= refusal_deadline) {
      throw std::runtime_error(fmt::format("cannot remove {}: {}", arguments.address, reason));
    }
    std::this_thread::sleep_for(retry_interval);
    if (Instant::clock::now() >= deadline) break;
  }
  throw std::runtime_error(fmt::format("the removal of {} is unconfirmed after {} s: {}",
                                       arguments.address, arguments.timeout_s, reason));
}

void run_map(const MapArguments& arguments) {
  const TerminationSignals signals;
  constexpr double discovery_timeout_s = 5;
  ShardAddresses addresses;
  while (addresses.empty()) {
    try {
      addresses = find_shard_addresses(arguments.cluster, discovery_timeout_s);
    } catch (const MissingLeader& error) {
      std::cout << "Still waiting: " << error.what() << '\n' << std::flush;
      if (signals.wait_for_signal(0s)) return;
    }
  }
  const LiveMap map(arguments.listen_address, addresses, load_credentials(arguments.cluster));
  std::cout << "Live map: " << map.get_url() << '\n' << std::flush;
  while (!signals.wait_for_signal(1h)) {
  }
}

void run_token(const TokenArguments& arguments) {
  const std::string secret = load_credentials(arguments.cluster).token_secret;
  const WallTime now = WallTime::clock::now();
  const std::string token =
      sign_token({.account = arguments.account,
                  .expiry_time = now + std::chrono::seconds(arguments.lifetime_s),
                  .is_privileged = arguments.is_privileged,
                  .json = arguments.claims},
                 secret);
  const TokenVerdict verdict = verify_token(token, secret, now);
  if (const auto* error = std::get_if<TokenError>(&verdict)) {
    throw std::runtime_error("gateways would refuse this token: " + error->reason);
  }
  std::cout << token << "\n";
}

void run_dump(const DumpArguments& arguments) {
  storage::PosixFileSystem file_system;
  write_dump(file_system, arguments.source, arguments.format, std::cout);
}

}  // namespace nimbara::cli
