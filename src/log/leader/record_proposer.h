// Stamps the records of one leadership with its clocks and proposes them.
#pragma once

#include <deque>

#include "core/process.h"
#include "log/service/leader_clock.h"
#include "log/service/record_log.h"

namespace nimbara::shard {

class RecordProposer {
 public:
  RecordProposer(Environment& environment, RecordLog& log, const LeaderClock& clock)
      : environment_(environment), log_(log), clock_(clock) {}

  void propose(proto::Record record);
  // Like propose, without copying `session_record` into a Record.
  void propose_session_record(const proto::SessionRecord& session_record);
  // Call it for every applied record.
  void handle_applied();

  [[nodiscard]] std::int64_t get_world_time_us() const {
    return clock_.get_world_time_us(environment_.get_time());
  }
  [[nodiscard]] std::size_t get_unapplied_byte_count() const { return unapplied_byte_count_; }
  // Returns for how long the oldest unapplied record has waited.
  [[nodiscard]] Duration get_commit_delay(Instant now) const {
    return unapplied_records_.empty() ? Duration{} : now - unapplied_records_.front().proposal_time;
  }

 private:
  struct UnappliedRecord {
    std::size_t byte_count = 0;
    Instant proposal_time;
  };

  [[nodiscard]] std::string serialize_with_times(proto::Record record) const;
  void propose_bytes(std::string bytes);

  Environment& environment_;
  RecordLog& log_;
  const LeaderClock& clock_;
  std::deque<UnappliedRecord> unapplied_records_;
  std::size_t unapplied_byte_count_ = 0;
};

}  // namespace nimbara::shard
