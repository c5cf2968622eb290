// Runs on_message and on_message_return. The log keeps each message until it is consumed.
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
  // Like run_next_handler. In a world without scripts it accepts the message.
  [[nodiscard]] Progress run_next_message(ObjectId id);

 private:
  [[nodiscard]] JobResult run_message(const proto::Message& message);

  HashMap<ObjectId, std::deque<proto::Message>> messages_;  // By target.
  std::set<MessageKey> message_keys_;
};

}  // namespace nimbara::simulation
