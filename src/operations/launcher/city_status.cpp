#include "operations/launcher/city_status.h"

#include <algorithm>
#include <future>

namespace nimbara {
namespace {

void cut_to_district(proto::Rectangle& area, const proto::WorldDefinition& definition,
                     std::uint32_t shard) {
  if (std::cmp_greater_equal(shard, definition.districts_size())) return;
  const proto::Rectangle& limit = definition.districts(static_cast<int>(shard)).area();
  area.set_min_x(std::clamp(area.min_x(), limit.min_x(), limit.max_x()));
  area.set_min_y(std::clamp(area.min_y(), limit.min_y(), limit.max_y()));
  area.set_max_x(std::clamp(area.max_x(), limit.min_x(), limit.max_x()));
  area.set_max_y(std::clamp(area.max_y(), limit.min_y(), limit.max_y()));
}

// Makes the ids and areas of one shard's status valid in the whole city.
void convert_to_city(proto::Status& status, std::uint32_t shard) {
  const auto convert_id = [&](std::uint32_t id) {
    return id == 0 ? 0 : id + shard * merged_id_stride;
  };
  for (auto& node : *status.mutable_nodes()) node.set_session(convert_id(node.session()));
  for (auto& entry : *status.mutable_partitions()) {
    proto::PartitionMap::Partition& partition = *entry.mutable_partition();
    partition.set_id(convert_id(partition.id()));
    partition.set_session(convert_id(partition.session()));
    cut_to_district(*partition.mutable_area(), status.definition(), shard);
  }
  for (auto& replica : *status.mutable_replicas()) replica.set_shard(shard);
  for (auto& event : *status.mutable_events()) {
    event.set_shard(shard);
    if (event.has_area()) cut_to_district(*event.mutable_area(), status.definition(), shard);
  }
  for (auto& id : *status.mutable_objects()->mutable_sessions()) id = convert_id(id);
  for (auto& id : *status.mutable_objects()->mutable_partitions()) id = convert_id(id);
}

void add_status(proto::Status& city, const proto::Status& shard) {
  city.mutable_replicas()->MergeFrom(shard.replicas());
  city.mutable_nodes()->MergeFrom(shard.nodes());
  city.mutable_partitions()->MergeFrom(shard.partitions());
  city.mutable_events()->MergeFrom(shard.events());
  city.mutable_slow_machines()->MergeFrom(shard.slow_machines());
  city.mutable_pending_indexes()->MergeFrom(shard.pending_indexes());
  city.mutable_objects()->MergeFrom(shard.objects());
  city.set_object_count(city.object_count() + shard.object_count());
  city.set_state_change_count(city.state_change_count() + shard.state_change_count());
  city.set_handoff_count(city.handoff_count() + shard.handoff_count());
  city.set_is_checkpoint_in_progress(city.is_checkpoint_in_progress() ||
                                     shard.is_checkpoint_in_progress());
}

}  // namespace

CityStatusClient::CityStatusClient(const ShardAddresses& shard_addresses,
                                   const net::Credentials& credentials) {
  for (const std::vector<std::string>& addresses : shard_addresses) {
    std::optional<ShardId> shard;  // A single list may be that of any shard.
    if (shard_addresses.size() > 1) shard = ShardId{static_cast<std::uint32_t>(clients_.size())};
    clients_.push_back(std::make_unique<StatusClient>(addresses, credentials, shard));
  }
}

CityStatus CityStatusClient::fetch_statuses(const proto::StatusRequest& request, Duration timeout) {
  const auto policy = clients_.size() == 1 ? std::launch::deferred : std::launch::async;
  std::vector<std::future<std::optional<proto::Status>>> answers;
  answers.reserve(clients_.size());
  for (const auto& client : clients_) {
    answers.push_back(std::async(policy, [&] { return client->fetch_status(request, timeout); }));
  }
  CityStatus statuses;
  for (auto& answer : answers) statuses.push_back(answer.get());
  return statuses;
}

std::optional<ShardAddresses> discover_shards(const std::vector<std::string>& replica_addresses,
                                              const net::Credentials& credentials,
                                              Duration timeout) {
  proto::StatusRequest request;
  request.set_includes_objects(true);
  const auto status = fetch_status(replica_addresses, credentials, request, timeout);
  if (!status) return std::nullopt;
  ShardAddresses shards;
  for (const proto::District& district : status->definition().districts()) {
    shards.emplace_back(district.replica_addresses().begin(), district.replica_addresses().end());
  }
  if (shards.empty()) shards.emplace_back();
  shards.at(status->definition().shard()) = replica_addresses;
  return shards;
}

std::optional<proto::Status> merge_statuses(CityStatus statuses) {
  if (statuses.size() == 1) return std::move(statuses.front());
  std::optional<proto::Status> city;
  google::protobuf::RepeatedPtrField<proto::Status::MergedShard> merged_shards;
  for (std::uint32_t shard = 0; shard < statuses.size(); ++shard) {
    proto::Status::MergedShard& merged = *merged_shards.Add();
    if (!statuses[shard]) continue;
    merged.set_term(statuses[shard]->term());
    merged.set_applied_index(statuses[shard]->applied_index());
    convert_to_city(*statuses[shard], shard);
    if (city) {
      add_status(*city, *statuses[shard]);
    } else {
      city = std::move(statuses[shard]);
    }
  }
  if (city) {
    city->mutable_merged_shards()->Swap(&merged_shards);
    std::stable_sort(city->mutable_events()->begin(), city->mutable_events()->end(),
                     [](const auto& left, const auto& right) {
                       return left.wall_time_us() < right.wall_time_us();
                     });
  }
  return city;
}

}  // namespace nimbara
