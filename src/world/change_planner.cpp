#include "world/change_planner.h"

#include "world/edit_checks.h"
#include "world/type_history.h"

namespace nimbara::world {
namespace {

// A change stops taking placements at this size, which bounds the pause of the log.
constexpr std::size_t new_object_byte_budget = 512U << 10U;

proto::Content parse_content(const proto::WorldDefinition& definition) {
  proto::Content content;
  if (!content.ParseFromString(definition.content())) {
    throw std::runtime_error("the content of the running world's definition does not parse");
  }
  return content;
}

PlacementDigests read_digests(proto::Content content) {
  content.mutable_placement_digests()->Resize(content.placement_keys_size(), 0);
  PlacementDigests digests;
  for (int index = 0; index < content.placement_keys_size(); ++index) {
    digests[content.placement_keys(index)] = content.placement_digests(index);
  }
  return digests;
}

// A renamed placement takes over the digest of its former key, and so counts as created.
void retire_keys(const World& world, PlacementDigests& digests) {
  for (const auto& [key, placement] : world.placements) {
    const auto former = digests.find(placement.former_key);
    if (former != digests.end()) digests.emplace(key, former->second);
  }
  for (const std::string& key : world.retired_placement_keys) {
    if (digests.contains(key)) digests[key] = retired_digest;
  }
}

void add_objects(const Placement& placement, proto::ChangeDefinition& change) {
  const std::uint64_t id_offset = change.new_objects_size();
  for (const proto::Object& source : placement.objects) {
    proto::Object& object = *change.add_new_objects() = source;
    object.set_id(source.id() + id_offset);
    if (source.holder() != 0) object.set_holder(source.holder() + id_offset);
  }
}

}  // namespace

std::optional<PlannedChange> plan_change(const World& world,
                                         const proto::WorldDefinition& current) {
  const proto::Content current_content = parse_content(current);
  check_instances(world.content, current_content);
  PlannedChange plan;
  // The keys of removed placements stay, so that restoring one to the files creates nothing.
  PlacementDigests digests = read_digests(current_content);
  retire_keys(world, digests);
  std::size_t byte_count = 0;
  for (const auto& [key, placement] : world.placements) {
    if (const auto created = digests.find(key); created != digests.end()) {
      if (created->second != placement.digest) plan.edited_keys.push_back(key);
      created->second = placement.digest;
    } else if (byte_count < new_object_byte_budget) {
      byte_count += get_byte_count(placement);
      add_objects(placement, plan.change);
      plan.created_keys.push_back(key);
      digests[key] = placement.digest;
    } else {
      plan.has_remaining_placements = true;
    }
  }
  if (!plan.created_keys.empty()) check_new_placement(plan.created_keys.front(), world, digests);
  proto::Content content = world.content;
  for (const auto& [key, digest] : digests) {
    content.add_placement_keys(key);
    content.add_placement_digests(digest);
  }
  proto::WorldDefinition& definition = *plan.change.mutable_definition() = world.definition;
  inherit_type_history(current_content, content, plan.change);
  definition.set_content(content.SerializeAsString());
  definition.set_shard(current.shard());
  *definition.mutable_districts() = current.districts();
  definition.set_version(current.version());
  if (definition.SerializeAsString() == current.SerializeAsString()) return std::nullopt;
  definition.set_version(current.version() + 1);
  return plan;
}

}  // namespace nimbara::world
