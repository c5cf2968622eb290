// Stamps the records of one leadership with its clocks and proposes them.
#pragma once

#include <deque>

#include "authority/apply/authority.h"
#include "core/process.h"
#include "log/peers/leader_clock.h"
#include "log/pipeline/record_log.h"
#include "protocol/codec/observations.h"

namespace nimbara::shard {

class RecordProposer {
 public:
  RecordProposer(Environment& environment, RecordLog& log, const LeaderClock& clock, Term term)
      : environment_(environment), log_(log), clock_(clock), term_(term) {}

  void propose(proto::Record record);
  // `message` is the serialized ToReplica that `session_record` was parsed from. The batches of one
  // step wait briefly for each other, so that they share an append, a sync and a commit.
  void propose_session_record(const proto::SessionRecord& session_record, std::string_view message,
                              const ShardMetadata& metadata);
  // Proposes the waiting records if they are due, and returns when they are.
  [[nodiscard]] Instant poll(Instant now);
  // Call it for every applied record.
  void handle_applied();

  // The next record saves what is added to it.
  [[nodiscard]] ObservationTracker& get_observations() { return observations_; }
  [[nodiscard]] std::int64_t get_world_time_us() const {
    return get_world_time_us(environment_.get_time());
  }
  [[nodiscard]] std::int64_t get_world_time_us(Instant now) const {
    return clock_.get_world_time_us(now);
  }
  [[nodiscard]] std::size_t get_unapplied_byte_count() const { return unapplied_byte_count_; }
  [[nodiscard]] std::size_t get_unapplied_record_count() const {
    return unapplied_byte_counts_.size();
  }

 private:
  // The early batches of a slot, or its other ones.
  struct Step {
    Slot slot{};
    bool is_final = true;
    auto operator<=>(const Step&) const = default;
  };

  // Returns whether the batch may wait for those of other partitions.
  [[nodiscard]] bool collect_batch(const proto::BatchHeader& header, const ShardMetadata& metadata,
                                   Instant now);
  [[nodiscard]] std::string serialize_with_times(proto::Record record, Instant now);
  void queue_record(std::string bytes);
  void flush_records();

  Environment& environment_;
  RecordLog& log_;
  const LeaderClock& clock_;
  Term term_;
  std::deque<std::size_t> unapplied_byte_counts_;  // By record.
  std::size_t unapplied_byte_count_ = 0;
  std::vector<std::string> waiting_records_;
  ObservationTracker observations_;
  bool has_stamped_record_ = false;
  Step collected_step_;
  int missing_batch_count_ = 0;
  Instant collection_deadline_;
};

}  // namespace nimbara::shard
