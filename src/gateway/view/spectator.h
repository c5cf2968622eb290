// Lets the view of a service character follow another character.
#pragma once

#include "gateway/proxy/world_proxy.h"
#include "gateway/view/subscriptions.h"

namespace nimbara::gateway {

class Spectator {
 public:
  explicit Spectator(WorldProxy& world) : world_(world), topic_(world.get_topics()) {}

  // Returns the character that `character` spectates, once the mirror has it, or else `character`.
  [[nodiscard]] const Object& follow_target(const Object& character);
  // Whether the latest follow_target returned `character` because the target is yet to arrive.
  [[nodiscard]] bool is_awaiting_target() const;
  // Whether it returned `character` because the target has no pose.
  [[nodiscard]] bool is_target_offline() const;

 private:
  // Returns null unless the mirror has its present pose.
  [[nodiscard]] const Object* find_target() const;

  WorldProxy& world_;
  std::shared_ptr<const proto::ObjectData> source_;  // The source of target_.
  ObjectId target_{};
  TopicSet topic_;
};

}  // namespace nimbara::gateway
