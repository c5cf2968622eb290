// The inputs that a script can't hold still. A rerun must repeat the reads that preceded a query,
// or it could never use the answer. So it gets the same values, up to the job's last query.
#pragma once

#include <vector>

#include "script/bindings/host.h"
#include "simulation/writer/session_context.h"

namespace nimbara::simulation {

class HeldInputs {
 public:
  // Returns true if it has discarded the values for their age. That limit then doubles, so every
  // job ends.
  bool start_run(Instant now);
  [[nodiscard]] script::HeldValue read_input(std::uint64_t key,
                                             const std::function<script::HeldValue()>& read,
                                             const std::optional<script::ReadScope>& scope);
  // Later runs get the values that this one has read so far.
  void hold_read_inputs();
  void finish_run() { entries_.resize(held_count_); }
  void discard_values() { held_count_ = 0; }
  // Call it after finish_run.
  [[nodiscard]] std::vector<script::ReadScope> collect_scopes() const;

 private:
  struct Entry {
    std::uint64_t key = 0;
    script::HeldValue value;
    Instant read_time;
    std::optional<script::ReadScope> scope;
  };

  std::vector<Entry> entries_;  // In the order of the reads.
  std::size_t held_count_ = 0;
  std::size_t next_index_ = 0;
  Instant run_time_;
  Duration max_age_ = 2s;
};

// The log accepts new ids only in ascending order, but with gaps. So a job gets the same ids in
// each run by starting ahead of the session's counter, until other handlers have passed that point.
class HeldIds {
 public:
  explicit HeldIds(SessionContext& context) : context_(context) {}
  ~HeldIds() { context_.held_counters.erase(counter_); }
  HeldIds(const HeldIds&) = delete;
  HeldIds& operator=(const HeldIds&) = delete;

  void start_holding() { is_holding_ = true; }
  // Returns the counter after which the next run's ids start; 0 for the session's.
  [[nodiscard]] std::uint32_t choose_counter();

 private:
  SessionContext& context_;
  bool is_holding_ = false;
  std::uint32_t counter_ = 0;
  std::uint32_t gap_ = 0;
};

}  // namespace nimbara::simulation
