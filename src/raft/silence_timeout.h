// How long a follower waits for its leader, given the gaps between the leaders' recent messages.
#pragma once

#include <map>

#include "raft/context.h"

namespace nimbara::raft {

class SilenceTimeout {
 public:
  explicit SilenceTimeout(const Context& context) : context_(context) {}

  // Call it for each append and snapshot chunk, and when this replica is elected. A contact of an
  // earlier term shows that the leader of that term was replaced although it was running.
  void record_contact(Term term, Duration election_timeout);
  // A leader, which may be this replica, has sent nothing for `gap`.
  void record_gap(Duration gap, Duration election_timeout);
  // `election_timeout` is the value that the current leader has sent. The result exceeds it only
  // after consecutive short terms.
  [[nodiscard]] Duration get_timeout(Duration election_timeout) const;

 private:
  struct Contacts {
    Duration first_time{};
    Duration last_time{};
  };

  [[nodiscard]] Duration get_longest_gap() const;

  const Context& context_;
  std::map<Term, Contacts> contacts_;  // The contacts of the last two leaders.
  int short_term_count_ = 0;           // Consecutive, before the current leader.
  Duration longest_gap_{};
  Duration gap_decay_time_{};
};

}  // namespace nimbara::raft
