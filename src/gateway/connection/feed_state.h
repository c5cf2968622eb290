// What a worker has of the links to the shards, and of everything that their feeds have reported.
#pragma once

#include "gateway/mirror/event_store.h"
#include "gateway/mirror/trail_store.h"
#include "gateway/proxy/world_proxy.h"
#include "gateway/view/round_progress.h"

namespace nimbara::gateway {

struct FeedState {
  // `send_batch` gets a batch for the main thread, and whether that must handle it at once.
  using BatchSender = std::function<void(UpstreamBatch, bool is_urgent)>;

  FeedState(Environment& environment, std::size_t worker_index, BatchSender sender)
      : links(environment), world(links), trails(worker_index), send_batch(std::move(sender)) {}

  void send_trail_requests(Instant now);
  // Passes the changes of topics, the requests and the inputs to the main thread.
  void flush_messages();

  LinkProxy links;
  WorldProxy world;
  EventStore events;
  TrailStore trails;
  RoundProgress progress;
  BatchSender send_batch;
};

}  // namespace nimbara::gateway
