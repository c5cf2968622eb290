// Passes the messages of the log to the mirror and to the sessions that wait for them.
#pragma once

#include "gateway/server/connection_router.h"
#include "gateway/server/round_publisher.h"

namespace nimbara::gateway {

// Call no method while a round is suspended.
class LogDispatcher {
 public:
  LogDispatcher(GatewayContext& context, ConnectionTable& connections, ConnectionRouter& router,
                RoundPublisher& rounds)
      : context_(context), connections_(connections), router_(router), rounds_(rounds) {}

  // An update that would overwrite an unsent step starts a round. If that round is suspended, the
  // update is held: call apply_held_update when the round has ended.
  void handle_message(ShardFeed& feed, ConnectionId connection, std::string_view bytes);
  void apply_held_update();
  // Advances the sessions for which the messages since the previous call had news.
  void advance_sessions(Instant now);

 private:
  struct HeldUpdate {
    ShardFeed* feed = nullptr;
    proto::FeedUpdate update;
  };

  void handle_update(ShardFeed& feed, const proto::FeedUpdate& update, Instant now);
  void apply_update(ShardFeed& feed, const proto::FeedUpdate& update, Instant now);
  void install_definition(const proto::WorldDefinition& definition);
  void handle_account_reply(const proto::AccountReply& reply);
  void handle_refused_login(const proto::Input& login);
  void handle_forced_recovery(ShardId shard, LogIndex surviving_index);
  void expire_requests(ShardId shard);
  void resend_after_arrivals(Instant now);

  GatewayContext& context_;
  ConnectionTable& connections_;
  ConnectionRouter& router_;
  RoundPublisher& rounds_;
  std::optional<HeldUpdate> held_update_;
  bool can_joining_advance_ = false;
  bool has_expired_requests_ = false;
};

}  // namespace nimbara::gateway
