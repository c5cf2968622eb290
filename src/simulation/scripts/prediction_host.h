// The host of a run that is always undone, and only reveals the objects that its handler reads.
#pragma once

#include "simulation/writer/partition_writer.h"

namespace nimbara::simulation {

// It sends no request, so the run ends at the first thing that the partition lacks.
class PredictionHost final : public script::Host {
 public:
  PredictionHost(SessionContext& context, PartitionWriter& writer, ObjectId root)
      : context_(context), writer_(writer), root_(root) {}

  [[nodiscard]] bool is_locked(const Object& root) const override {
    return writer_.is_locked(root) || writer_.get_creation_gate().blocks_access(root.id, root_);
  }
  bool request_object(ObjectId /*id*/) override { return true; }
  std::optional<ObjectId> request_key_owner(const std::string& key,
                                            const script::RunPrefix& /*prefix*/) override {
    const ObjectId owner = context_.scripts.get_key_owner(key);
    return owner == ObjectId{} ? std::nullopt : std::optional(owner);
  }
  const proto::IndexPage* request_page(const proto::IndexQuery& /*query*/,
                                       const script::RunPrefix& /*prefix*/) override {
    return nullptr;
  }
  std::optional<std::vector<Object>> request_ghosts(
      const script::Search& /*search*/, std::span<const ObjectId> /*parties*/) override {
    return std::nullopt;
  }
  void request_later_definition() override {}
  WallTime get_wall_time() override { return context_.environment.get_wall_time(); }
  std::uint64_t get_random_seed() override { return 1; }

 private:
  SessionContext& context_;
  PartitionWriter& writer_;
  ObjectId root_;
};

}  // namespace nimbara::simulation
