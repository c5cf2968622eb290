// Runs on_message, on_message_return and before_damage. The log keeps each message until it is
// consumed.
#pragma once

#include <deque>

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
  void add_message(const proto::Message& message);
  [[nodiscard]] JobResult run_message(const proto::Message& message);

  HashMap<ObjectId, std::deque<proto::Message>> messages_;  // By target.
  std::set<MessageKey> message_keys_;
};

}  // namespace nimbara::simulation
