// Sends the queries and key lookups of a session's handlers, and limits those in flight. Each index
// has its own limits, so one that is unready delays no other. A lookup whose owner's shard is
// silent stops counting, and the other lookups of that key wait for it.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>

#include "core/time.h"
#include "protocol/index.pb.h"
#include "simulation/writer/outbox.h"

namespace nimbara::simulation {

class QueryScheduler {
  struct Source;

 public:
  // Players' handlers go first, and among them that of the player who was served least recently.
  struct Rank {
    bool is_background = false;
    std::uint64_t result_number = 0;  // As in FairQueue::get_result_number.
    std::uint64_t job_number = 0;
    auto operator<=>(const Rank&) const = default;
  };

  struct Callbacks {
    std::function<void()> flush_writes;  // Sends the changes that the answer must have.
    std::function<void()> handle_answer;
  };

  // It counts as in flight until its owner has used the page, and destroys it.
  class Request {
   public:
    Request(QueryScheduler& scheduler, const proto::IndexQuery& query, Rank rank,
            Callbacks callbacks);
    ~Request();
    Request(const Request&) = delete;
    Request& operator=(const Request&) = delete;

    [[nodiscard]] bool is_answered() const { return page_.has_value(); }
    [[nodiscard]] proto::IndexPage take_page() { return std::move(page_.value()); }

   private:
    friend class QueryScheduler;

    QueryScheduler& scheduler_;
    Source* source_;  // That of its queue.
    proto::IndexQuery query_;
    Rank rank_;
    Callbacks callbacks_;
    std::uint64_t number_ = 0;  // 0 while it is queued.
    bool was_oversized_ = false;
    std::optional<proto::IndexPage> page_;
  };

  explicit QueryScheduler(Outbox& outbox) : outbox_(outbox) {}

  void handle_reply(proto::IndexReply reply, Instant now);
  // Call it after Outbox::resume.
  void resend_requests();
  // Call it outside any transaction. Returns the time of the next work.
  [[nodiscard]] Instant poll(Instant now);
  // Returns whether a player's query waits for a slot of a source that is answering.
  [[nodiscard]] bool has_player_backlog(Instant now) const;

 private:
  // An index, the online players, the key directory or a stalled key.
  struct Source {
    std::map<Rank, Request*> queue;
    std::size_t slot_count = 0;
    std::size_t byte_count = 0;                   // The maximum size of the replies of those slots.
    std::optional<std::size_t> entry_byte_count;  // A decaying maximum of the recent pages' means.
    Instant answer_time;                          // Of the latest page.
  };

  struct Slot {
    Source* source = nullptr;
    Request* request = nullptr;  // Null if its owner has ended before the reply.
    std::size_t byte_count = 0;
    std::string stalled_key;  // If `source` is in stalled_keys_.
    Duration retry_interval{};
    // After a reply: when to repeat an unready request, or to stop counting an unused page.
    std::optional<Instant> deadline;
  };

  [[nodiscard]] Source& get_source(const proto::IndexQuery& query);
  static void queue_request(Request& request, Source& source);
  void send_queued_requests(Source& source);
  void stall_lookup(Slot& slot, ObjectId owner);
  void send_request(const Request& request);
  void set_deadline(std::uint64_t number, std::optional<Instant> deadline);
  void release_slot(std::uint64_t number);

  Outbox& outbox_;
  std::map<std::string, Source> sources_;
  std::map<std::string, Source> stalled_keys_;  // Their queues wait until their slots have ended.
  std::map<std::uint64_t, Slot> slots_;         // By request number.
  std::set<std::pair<Instant, std::uint64_t>> deadlines_;
  std::uint64_t last_request_number_ = 0;
};

}  // namespace nimbara::simulation
