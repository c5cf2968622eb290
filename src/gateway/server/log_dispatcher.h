// Passes the messages of the log to the mirror and to the workers.
#pragma once

#include "gateway/server/state_publisher.h"

namespace nimbara::gateway {

class LogDispatcher {
 public:
  LogDispatcher(MirrorContext& context, StatePublisher& publisher)
      : context_(context), publisher_(publisher) {}

  void handle_message(ShardFeed& feed, ConnectionId connection, std::string_view bytes);
  // Call it in each poll, before the publisher's.
  void check_feeds(Instant now);
  // Redials silent leaders, and drops idle links together with their state.
  void check_links(Instant now);

 private:
  void handle_leader_change(ShardFeed& feed, Instant now);
  void handle_update(ShardFeed& feed, const proto::FeedUpdate& update, Instant now);
  void install_definition(const proto::WorldDefinition& definition);

  MirrorContext& context_;
  StatePublisher& publisher_;
};

}  // namespace nimbara::gateway
