// A shard in which one partition of one session owns every object.
#pragma once

#include "authority/apply/authority.h"
#include "core/check.h"
#include "protocol/codec/conversions.h"
#include "protocol/codec/partition_map.h"

namespace nimbara {

inline constexpr std::uint32_t owner_session = 2;

inline ApplyResult apply_record(Authority& authority, const proto::Record& record) {
  ApplyResult result = authority.apply(get_successor(authority.get_metadata().index), record);
  NIMBARA_CHECK(result.verdict == proto::VERDICT_ACCEPTED, "{}", result.rejection_detail);
  return result;
}

// `record` is a CreateWorld.
inline Authority create_owned_world(proto::Record record) {
  Authority authority;
  apply_record(authority, record);
  record.mutable_activate_rules()->set_version(newest_rules_version);
  apply_record(authority, record);
  record.mutable_open_session();
  apply_record(authority, record);
  record.mutable_takeover()->set_session(to_number(genesis_session));
  proto::PartitionMap& map = *record.mutable_takeover()->mutable_map();
  map.set_version(1);
  map.set_last_partition_id(1);
  proto::PartitionMap::Partition& partition = *map.add_partitions();
  partition.set_id(1);
  partition.set_session(owner_session);
  *partition.mutable_area() = to_proto(whole_area);
  apply_record(authority, record);
  return authority;
}

}  // namespace nimbara
