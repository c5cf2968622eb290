// The reads of this shard's part of queries, for its own nodes and for other leaders.
#pragma once

#include <deque>
#include <functional>

#include "log/queries/creation_tracker.h"
#include "log/queries/pending_page.h"
#include "log/queries/shard_reader.h"

namespace nimbara::shard {

// A read waits for a record that is proposed after its arrival. That record follows the writes of
// the requester's session, and its commit proves that no later leader had saved anything.
class ReadQueue {
 public:
  using PageHandler = std::function<void(proto::ShardPage)>;

  ReadQueue(const Authority& authority, DormantWaker& waker, RecordProposer& proposer,
            UnsentCheck is_unsent)
      : authority_(authority),
        proposer_(proposer),
        reader_(authority, std::move(is_unsent)),
        creations_(authority, waker, proposer) {}

  // A later poll calls `handle_page`. Returns false if the queue is full. Without `needs_barrier`
  // the read waits only for the records that are already proposed.
  [[nodiscard]] bool queue_read(proto::IndexQuery query, bool needs_barrier,
                                PageHandler handle_page);
  void handle_applied(const proto::Record& record, const ApplyResult& result);
  [[nodiscard]] Instant poll(Instant now);

 private:
  struct Read {
    std::uint64_t due_record_count = 0;
    proto::IndexQuery query;
    PageHandler handle_page;
    std::optional<std::uint64_t> creation_number;  // As in CreationTracker.
    Instant expiry_time;                           // For its wait for on_create handlers.
    std::optional<PendingPage> pending_page;
  };

  [[nodiscard]] std::uint64_t get_proposed_record_count() const {
    return applied_record_count_ + proposer_.get_unapplied_record_count();
  }
  [[nodiscard]] bool has_due_read() const;
  [[nodiscard]] bool awaits_creations(Read& read);
  [[nodiscard]] PendingPage read_pending_page(const proto::IndexQuery& query, Instant now);
  [[nodiscard]] proto::ShardPage read_arrivals(const proto::IndexQuery& query) const;
  // Returns false if it must wait again. It adds the entries that it has read to `entry_count`.
  [[nodiscard]] bool answer_read(Read& read, Instant now, int& entry_count);
  [[nodiscard]] Instant request_barrier(Instant now);

  const Authority& authority_;
  RecordProposer& proposer_;
  ShardReader reader_;
  CreationTracker creations_;
  std::deque<Read> reads_;
  std::deque<Read> waiting_reads_;  // They await on_create handlers.
  std::uint64_t applied_record_count_ = 0;
  std::uint64_t barrier_record_count_ = 0;  // The highest due_record_count.
  Instant poll_time_;
  Instant next_barrier_time_;
  Instant next_waiting_check_time_;
};

}  // namespace nimbara::shard
