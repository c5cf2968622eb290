#include "log/control/shard_status.h"

#include "log/control/message_recovery.h"
#include "objects/element_sample.h"

namespace nimbara::shard {
namespace {

constexpr std::size_t min_moving_sample_count = 4'096;

void add_nodes(const ShardMetadata& metadata, const coordinator::Coordinator* coordinator,
               proto::Status& status) {
  for (const auto& [id, session] : metadata.sessions) {
    proto::Status::Node& node = *status.add_nodes();
    node.set_session(session.id());
    node.set_node_name(session.node_name());
    node.set_credential_name(session.credential_name());
    node.set_is_closed(session.is_closed());
    if (const auto* health = coordinator != nullptr ? coordinator->find_health(id) : nullptr) {
      node.set_is_draining(health->is_draining());
      node.set_round_trip_us(to_microseconds(health->get_round_trip()));
      if (!health->is_ready()) continue;
      node.set_loaded_version(health->heartbeat->loaded_version());
      *node.mutable_edit_progress() = health->heartbeat->edit_progress();
    }
  }
}

void add_partitions(const ShardMetadata& metadata, const coordinator::Coordinator* coordinator,
                    proto::Status& status) {
  for (const proto::PartitionMap::Partition& partition : metadata.map.partitions()) {
    proto::Status::Partition& description = *status.add_partitions();
    *description.mutable_partition() = partition;
    if (const auto* load = coordinator != nullptr ? coordinator->find_load(partition) : nullptr) {
      *description.mutable_load() = *load;
    }
  }
}

void count_objects(const Authority& authority, proto::Status& status) {
  const LiveObjectIndex& live_objects = authority.get_live_objects();
  for (proto::Status::Partition& partition : *status.mutable_partitions()) {
    const auto totals = live_objects.get_totals(PartitionId{partition.partition().id()});
    partition.set_root_count(totals.root_count);
    partition.set_player_count(totals.player_count);
  }
  const ObjectStore& store = authority.get_store();
  const ElementSample sample(store.get_element_count(), min_moving_sample_count);
  HashMap<SessionId, std::size_t> moving_counts;
  sample.visit_objects(store, 0, sample.get_sample_count(), [&](const Object& object) {
    if (object.has_pose && object.pose.velocity != Vector3{}) {
      moving_counts[object.session] += sample.get_stride();
    }
  });
  for (proto::Status::Node& node : *status.mutable_nodes()) {
    const auto totals = live_objects.get_totals(SessionId{node.session()});
    node.set_object_count(totals.object_count);
    node.set_moving_object_count(
        std::min(moving_counts[SessionId{node.session()}], totals.root_count));
  }
}

void add_object_columns(const ObjectStore& store, proto::Status::Objects& columns) {
  for (const Object& object : store.get_elements()) {
    if (object.layers == 0 || !object.has_pose) continue;
    columns.add_ids(to_number(object.id));
    columns.add_kinds(object.data->kind());
    columns.add_sessions(to_number(object.session));
    columns.add_partitions(to_number(object.partition));
    columns.add_x(object.pose.position.x);
    columns.add_y(object.pose.position.y);
  }
}

}  // namespace

void describe_shard(const Authority& authority, const coordinator::Coordinator* coordinator,
                    const proto::StatusRequest& request, proto::Status& status) {
  const ShardMetadata& metadata = authority.get_metadata();
  status.set_applied_index(to_number(metadata.index));
  status.set_rules_version(metadata.rules_version);
  status.set_object_count(authority.get_store().get_object_count());
  status.set_outbox_entry_count(metadata.transfers.sealed_groups.size() +
                                metadata.transfers.forwarded_messages.size());
  status.set_pending_message_count(authority.get_store().get_messages().size());
  if (metadata.definition) status.set_definition_version(metadata.definition->version());
  for (const auto& [shard, sequences] : metadata.transfers.sequences)
    *status.add_shard_sequences() = sequences;
  describe_recovery_accounts(authority, status);
  add_nodes(metadata, coordinator, status);
  add_partitions(metadata, coordinator, status);
  count_objects(authority, status);
  if (request.includes_chunk_hashes()) {
    for (const auto& [hash, chunk] : metadata.asset_chunks)
      status.add_chunk_hashes(assets::encode_hash(hash));
  }
  if (request.includes_objects() && metadata.definition) {
    *status.mutable_definition() = *metadata.definition;
    add_object_columns(authority.get_store(), *status.mutable_objects());
  }
}

}  // namespace nimbara::shard
