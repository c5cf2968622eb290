// A worker's access to the mirror: its latest installed version, and the topics that it needs.
#pragma once

#include "gateway/proxy/tile_proxy.h"
#include "gateway/proxy/topic_proxy.h"

namespace nimbara::gateway {

// A reference to an object is valid until the next install_version. Its index stays the same for as
// long as the mirror has the object.
class WorldProxy {
 public:
  explicit WorldProxy(const LinkProxy& links)
      : topics_(links, [this](ObjectId id) {
          const ObjectIndex index = get_store().find_index(id);
          return index == absent_object_index ? std::nullopt : get_origins().get_source(index);
        }) {}

  // Call it before any other method.
  void install_version(std::shared_ptr<const WorldVersion> version) {
    if (version == version_) return;
    tiles_.install_version(*version);
    version_ = std::move(version);
  }

  [[nodiscard]] const WorldVersion& get_version() const { return *version_; }
  [[nodiscard]] TopicProxy& get_topics() { return topics_; }
  [[nodiscard]] const TopicProxy& get_topics() const { return topics_; }
  [[nodiscard]] TileProxy& get_tiles() { return tiles_; }
  [[nodiscard]] const ObjectTable& get_store() const { return version_->store; }
  [[nodiscard]] const OriginTable& get_origins() const { return version_->origins; }
  [[nodiscard]] const GroupTable& get_groups() const { return version_->groups; }
  [[nodiscard]] const FormerLinkTable& get_former_links() const { return version_->former_links; }
  [[nodiscard]] const DoorIndex& get_doors() const { return version_->doors; }

  [[nodiscard]] std::optional<ShardId> get_source(const Object& object) const {
    return get_origins().get_source(get_store().get_index(object));
  }
  [[nodiscard]] bool has_private_state(const Object& holder) const {
    return get_origins().has_private_state(get_store().get_index(holder), holder.id);
  }
  [[nodiscard]] bool has_controller_sections(const Object& root) const {
    return get_origins().has_controller_sections(get_store().get_index(root), root.id);
  }
  // Returns the data without the fields that clients must not receive.
  [[nodiscard]] const std::shared_ptr<const proto::ObjectData>& get_client_data(
      const Object& object) const {
    return ObjectTable::get_record(object).client_data;
  }
  [[nodiscard]] const std::string& get_client_public_state(const Object& object) const {
    return get_client_data(object)->public_state();
  }
  [[nodiscard]] const ObjectHistory& get_history(const Object& object) const {
    return ObjectTable::get_record(object).history;
  }
  // See ObjectRecord.
  [[nodiscard]] bool has_steps(const Object& object) const {
    return ObjectTable::get_record(object).has_steps;
  }
  // Returns the partition that has saved the root's latest change, or PartitionId{} if unknown.
  [[nodiscard]] PartitionId get_last_partition(const Object& root) const {
    return ObjectTable::get_record(root).last_partition;
  }

 private:
  std::shared_ptr<const WorldVersion> version_;
  TopicProxy topics_;
  TileProxy tiles_;
};

}  // namespace nimbara::gateway
