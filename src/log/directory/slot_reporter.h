// Tells the SlotAllocator of shard 0 which characters of this shard are online, and revokes the
// tickets that it asks about. Any message may be lost, because the allocator repeats its queries.
#pragma once

#include "log/directory/slot_allocator.h"
#include "log/peers/shard_links.h"
#include "log/pipeline/input_router.h"

namespace nimbara::shard {

class SlotReporter {
 public:
  // `allocator` is this shard's.
  SlotReporter(const Authority& authority, ShardLinks& links, InputRouter& router,
               SlotAllocator& allocator)
      : authority_(authority), links_(links), router_(router), allocator_(allocator) {}

  void handle_query(const proto::SlotQuery& query);
  // Call it for every session record.
  void handle_applied(const proto::Record& record);
  // Call it before SlotAllocator::poll.
  [[nodiscard]] Instant poll(Instant now);

 private:
  void report_online_characters(Instant now);
  void send_report(proto::SlotReport report, Instant now);

  const Authority& authority_;
  ShardLinks& links_;
  InputRouter& router_;
  SlotAllocator& allocator_;
  proto::SlotReport report_;  // It has no online_characters.
  // The remainder of the current pass over the online ones.
  std::vector<ObjectId> unreported_characters_;
  Instant report_time_;
};

}  // namespace nimbara::shard
