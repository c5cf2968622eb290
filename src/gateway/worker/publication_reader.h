// Installs the main thread's publications in a worker, and tells the sessions that they concern.
#pragma once

#include "gateway/worker/connection_table.h"
#include "gateway/worker/publication_queue.h"

namespace nimbara::gateway {

// Call no method while a round is suspended.
class PublicationReader {
 public:
  PublicationReader(GatewayContext& context, ConnectionTable& connections, PublicationQueue& queue)
      : context_(context), connections_(connections), queue_(queue) {}

  // Starts the next backlog, unless has_backlog. If sending every round of it would keep the worker
  // behind, its rounds merge. A complete round takes `round_duration`.
  void take_backlog(Duration round_duration);
  [[nodiscard]] bool has_backlog() const { return !backlog_.empty(); }
  [[nodiscard]] bool has_round() const { return has_backlog() && backlog_.front().round; }
  // Installs the first publication of the backlog, and returns its round.
  std::optional<Round> install_publication(Instant now);
  [[nodiscard]] bool is_revoked() const { return is_revoked_; }

 private:
  void install_content(const CityContent& content);
  void handle_notification(const LeaderChange& change, Instant now);
  void handle_notification(const PartitionMapChange& change, Instant now);
  void handle_notification(const InputLoss& loss, Instant now);
  void handle_notification(const EventUpdate& update, Instant now);
  void handle_notification(const LogReply& reply, Instant now);
  void expire_requests(ShardId shard, Instant now);

  GatewayContext& context_;
  ConnectionTable& connections_;
  PublicationQueue& queue_;
  std::deque<Publication> backlog_;
  CityContent content_;
  bool has_expired_requests_ = false;
  bool is_revoked_ = false;
};

}  // namespace nimbara::gateway
