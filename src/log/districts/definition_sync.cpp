#include "log/districts/definition_sync.h"

#include <spdlog/spdlog.h>

#include <set>

#include "protocol/codec/districts.h"
#include "protocol/codec/type_lineage.h"

namespace nimbara::shard {
namespace {

constexpr Duration report_interval = 1s;

std::set<std::string> to_set(const google::protobuf::RepeatedPtrField<std::string>& addresses) {
  return {addresses.begin(), addresses.end()};
}

bool has_moved(const proto::WorldDefinition& definition, ShardId shard,
               const proto::DefinitionReport& report) {
  const proto::District& district = definition.districts(static_cast<int>(to_number(shard)));
  return !report.replica_addresses().empty() &&
         to_set(report.replica_addresses()) != to_set(district.replica_addresses());
}

}  // namespace

void DefinitionSync::handle_report(ConnectionId connection, ShardId shard,
                                   const proto::DefinitionReport& report) {
  const proto::WorldDefinition& definition = *authority_.get_metadata().definition;
  if (ShardId{definition.shard()} != directory_shard) {
    // Shard 0 answers with a new definition if this leader reaches it.
    const bool is_needed = shard != directory_shard || (report.version() > definition.version() &&
                                                        !links_.request_link(directory_shard));
    if (is_needed && has_moved(definition, shard, report)) {
      proto::District district;
      district.set_shard(to_number(shard));
      *district.mutable_replica_addresses() = report.replica_addresses();
      links_.install_addresses(district);
    }
    return;
  }
  save_addresses(shard, report);
  if (report.version() < definition.version()) return send_definition(connection, shard);
  unanswered_reports_[shard] = connection;
}

void DefinitionSync::send_definition(ConnectionId connection, ShardId shard) {
  proto::ShardMessage answer;
  *answer.mutable_definition() = *authority_.get_metadata().definition;
  links_.send_answer(connection, shard, std::move(answer));
}

void DefinitionSync::copy_definition(proto::WorldDefinition definition) {
  const proto::WorldDefinition& current = *authority_.get_metadata().definition;
  if (is_change_pending_ || definition.version() <= current.version()) return;
  if (const std::string description = find_missing_history(current, definition);
      !description.empty()) {
    if (std::exchange(refused_version_, definition.version()) == definition.version()) return;
    spdlog::error("version {} of shard 0's definition lacks {}; run `nimbara apply`",
                  definition.version(), description);
    return;
  }
  chunks_.start_copy(definition);
  if (!chunks_.is_complete()) return;
  definition.set_shard(current.shard());
  propose_definition(std::move(definition));
}

void DefinitionSync::handle_applied(const proto::Record& record, const ApplyResult& result) {
  if (record.has_store_chunk()) {
    chunks_.handle_stored_chunk();
    if (chunks_.is_complete()) next_report_time_ = {};  // The answer repeats the definition.
  }
  if (!record.has_change_definition()) return;
  is_change_pending_ = false;
  if (!result.has_definition_changed) return;
  next_report_time_ = {};
  for (const auto& [shard, connection] : std::exchange(unanswered_reports_, {}))
    send_definition(connection, shard);
}

Instant DefinitionSync::poll(Instant now) {
  const Instant report_time = send_due_report(now);
  return std::min(report_time, chunks_.poll(now));
}

Instant DefinitionSync::send_due_report(Instant now) {
  if (now < next_report_time_) return next_report_time_;
  next_report_time_ = now + report_interval;
  const proto::WorldDefinition& definition = *authority_.get_metadata().definition;
  proto::Status status;
  log_.describe_replication(status);
  proto::ShardMessage message;
  proto::DefinitionReport& report = *message.mutable_definition_report();
  report.set_version(definition.version());
  for (const proto::ReplicaStatus& replica : status.replicas()) {
    report.add_replica_addresses(replica.address());
  }
  const ShardId own_shard{definition.shard()};
  if (own_shard == directory_shard) save_addresses(directory_shard, report);
  const bool is_for_all = own_shard == directory_shard || has_moved(definition, own_shard, report);
  for (std::uint32_t shard = 0; shard < (is_for_all ? get_shard_count(definition) : 1); ++shard) {
    if (ShardId{shard} != own_shard) links_.send(ShardId{shard}, message);
  }
  return next_report_time_;
}

void DefinitionSync::save_addresses(ShardId shard, const proto::DefinitionReport& report) {
  const proto::WorldDefinition& current = *authority_.get_metadata().definition;
  const auto index = static_cast<int>(to_number(shard));
  if (is_change_pending_ || !has_moved(current, shard, report)) return;
  const std::set<std::string> addresses = to_set(report.replica_addresses());
  proto::WorldDefinition definition = current;
  definition.set_version(current.version() + 1);
  definition.mutable_districts(index)->mutable_replica_addresses()->Assign(addresses.begin(),
                                                                           addresses.end());
  propose_definition(std::move(definition));
}

void DefinitionSync::propose_definition(proto::WorldDefinition definition) {
  is_change_pending_ = true;
  proto::Record record;
  *record.mutable_change_definition()->mutable_definition() = std::move(definition);
  proposer_.propose(std::move(record));
}

}  // namespace nimbara::shard
