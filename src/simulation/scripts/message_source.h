// Runs on_message, on_message_return and before_damage. The log keeps each message until it is
// consumed.
#pragma once

#include <map>

#include "simulation/scripts/handler_source.h"

namespace nimbara::simulation {

class MessageSource final : public HandlerSource {
 public:
  using HandlerSource::HandlerSource;

  void refresh_root(const Object& root, const RootScriptState& state) override;
  [[nodiscard]] Progress run_next_handler(const RootScriptState& state) override;
  void release_root(ObjectId id) override;
  [[nodiscard]] bool has_work(ObjectId id) const override { return messages_.contains(id); }

  // Returns false for a message that is not for a script.
  bool queue_message(const proto::Message& message);
  // Returns false if no script has before_damage. The message is neither queued nor consumed.
  bool queue_attack(const proto::Message& message);
  [[nodiscard]] std::vector<proto::Message> take_attacks(ObjectId target);
  // Like run_next_handler. In a world without scripts it accepts the message.
  [[nodiscard]] Progress run_next_message(ObjectId id);

 private:
  using Messages = std::map<std::uint64_t, proto::Message>;  // By the order of their arrival.

  // The target's path at an attack's first run. A wait does not outdate it, but a teleport does.
  struct AttackPath {
    std::uint64_t pose_version = 0;
    std::vector<Vector3> positions;
  };
  struct Inbox {
    Messages messages;
    // Those whose jobs wait, by RetryKey::name. Each has its key in `messages`.
    std::map<std::string, Messages::node_type> waiting_messages;
    std::map<std::uint64_t, AttackPath> attack_paths;  // By message id.
    bool has_new_delivery = false;                     // Since the last request for more.
  };

  void add_message(const proto::Message& message);
  // Removes all of the target's messages, and returns them in their order.
  [[nodiscard]] Messages take_messages(ObjectId target);
  // Returns the end if none can run.
  [[nodiscard]] Messages::iterator find_runnable_message(ObjectId target, Inbox& inbox);
  void request_more_messages(ObjectId target, Inbox& inbox);
  [[nodiscard]] JobResult run_message(const proto::Message& message);

  std::map<ObjectId, Inbox> messages_;  // By target.
  std::uint64_t arrival_count_ = 0;
  std::set<MessageKey> message_keys_;
};

}  // namespace nimbara::simulation
