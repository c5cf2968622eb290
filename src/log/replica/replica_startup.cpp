#include "log/replica/replica_startup.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "protocol/codec/varint.h"

namespace nimbara {
namespace {

void require_join_address(const ReplicaOptions& options, std::string_view cause) {
  if (std::ranges::any_of(options.join_addresses,
                          [&](const std::string& address) { return address != options.address; })) {
    return;
  }
  throw std::runtime_error(
      fmt::format("{}, and no other replica's address is given to join through", cause));
}

void check_own_address(const RecoveredReplica& replica, const ReplicaOptions& options) {
  for (const raft::Member& member : replica.raft_state.base.membership) {
    if (to_number(member.id) == replica.identity.replica_id && member.address != options.address) {
      throw std::runtime_error(
          fmt::format("{} belongs to the replica at {}, not at {}; a replica at a new address "
                      "needs its own or an empty data directory",
                      options.storage.data_directory.string(), member.address, options.address));
    }
  }
}

// Returns the field `number` of a serialized message if only varints precede it, and otherwise "".
std::string_view find_first_bytes_field(std::string_view message, std::uint64_t number) {
  constexpr unsigned type_bit_count = 3;
  constexpr std::uint64_t bytes_type = 2;
  VarintReader reader(message);
  while (reader.get_remaining_byte_count() > 0 && !reader.has_failed()) {
    const std::uint64_t tag = reader.read_varint();
    const std::uint64_t value = reader.read_varint();
    if (tag == (number << type_bit_count | bytes_type)) return reader.read_bytes(value);
    if (tag % (1U << type_bit_count) != 0) break;
  }
  return {};
}

}  // namespace

// Until its first checkpoint, a shard has its definition only in the first record, whose objects
// take too long to parse.
ShardId find_shard(const RecoveredReplica& replica) {
  if (const auto& definition = replica.authority.get_metadata().definition)
    return ShardId{definition->shard()};
  proto::WorldDefinition definition;
  if (replica.raft_state.entries.empty()) return {};
  const std::string_view bytes =
      find_first_bytes_field(find_first_bytes_field(*replica.raft_state.entries.front().payload,
                                                    proto::Record::kCreateWorldFieldNumber),
                             proto::CreateWorld::kDefinitionFieldNumber);
  return definition.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))
             ? ShardId{definition.shard()}
             : ShardId{};
}

void validate_replica_options(const ReplicaOptions& options) {
  if (options.storage.data_directory.empty()) {
    throw std::runtime_error("the replica's data directory is not set");
  }
  if (options.address.empty() || options.address.size() > raft::max_address_byte_count) {
    throw std::runtime_error(fmt::format("the replica's address has {} bytes; it needs 1 to {}",
                                         options.address.size(), raft::max_address_byte_count));
  }
  if (options.checkpoint_interval_byte_count == 0 || options.storage.segment_byte_count == 0) {
    throw std::runtime_error("the checkpoint interval and the segment size must be above 0 bytes");
  }
}

RecoveredReplica open_replica(Environment& environment, const storage::DataDirectory& directory,
                              const ReplicaOptions& options) {
  if (directory.has_replica_files()) {
    try {
      RecoveredReplica replica = recover_replica(directory);
      check_own_address(replica, options);
      return replica;
    } catch (const storage::DamageError& error) {
      require_join_address(options, error.what());
      spdlog::error("{}; moved the replica's files to {}", error.what(),
                    directory.set_aside().string());
    }
  }
  require_join_address(options,
                       fmt::format("{} holds no replica", options.storage.data_directory.string()));
  const std::uint64_t replica_id =
      draw_identifier([&] { return environment.draw_random_number(); });
  spdlog::info("joining as the new replica {:016x} at {}", replica_id, options.address);
  const storage::Identity identity{.replica_id = replica_id};
  return {.identity = identity, .writer = format_replica(directory, identity, {}, {})};
}

}  // namespace nimbara
