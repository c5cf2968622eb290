// Failure detection, pre-votes and votes, as a candidate and as a voter.
#pragma once

#include <map>

#include "raft/context.h"
#include "raft/recovery_vote_filter.h"

namespace nimbara::raft {

// Every message passed in has the current term.
class Election {
 public:
  explicit Election(Context& context);

  void handle_term_change();
  // `address` leads the current term. It may be this replica's. The first pre-vote follows after
  // silence_timeout, which is at most election_timeout.
  void handle_leader_contact(const std::string& address, Duration election_timeout,
                             Duration silence_timeout);
  // The leader is known to be gone, so a voter starts a pre-vote without waiting.
  void handle_leader_loss();
  // This replica stopped leading; the others get the first attempt.
  void handle_resignation();
  void handle_connection_established();
  void handle_vote_request(const wire::Envelope& envelope);
  // For a forced recovery. `position` may be from a message of any term.
  void record_log_position(const std::string& address, const wire::VoteRequest& position) {
    recovery_filter_.record_log_position(address, position);
  }
  void handle_vote_grant(const wire::Envelope& envelope);
  void start_candidacy();
  // Returns true when this replica has won the current term.
  [[nodiscard]] bool poll();

  [[nodiscard]] const std::string& get_leader_address() const { return leader_address_; }
  [[nodiscard]] bool has_recent_leader_contact() const;
  // Grows with each term that ends without a leader, for networks or disks that are too slow.
  [[nodiscard]] Duration get_timeout() const;

 private:
  enum class Phase : std::uint8_t { idle, pre_vote, vote };
  struct Candidate {
    std::string address;
    std::uint64_t incarnation = 0;
    bool operator==(const Candidate&) const = default;
  };

  void restart_timer();
  void start_phase(Phase phase);
  [[nodiscard]] std::vector<std::string> list_awaited_seeds() const;
  [[nodiscard]] bool has_won_phase() const;
  [[nodiscard]] bool is_forced_recovery() const;
  [[nodiscard]] Term choose_recovery_term() const;
  // Returns whether a won vote is confirmed or needs no confirmation. Otherwise requests that.
  [[nodiscard]] bool confirm_votes();
  [[nodiscard]] std::strong_ordering compare_with_own_log(const wire::VoteRequest& request) const;
  // Compares with the sender of a vote request: the newer log wins, then the earlier address from
  // Options::preferred_position on.
  [[nodiscard]] bool is_preferred_over(const wire::Envelope& envelope) const;
  [[nodiscard]] bool decide_pre_vote(const wire::Envelope& envelope);
  void send_requests();
  void send_request(const std::string& address);
  void send_grant(const Candidate& candidate, bool is_pre_vote, bool is_confirmation = false);

  Context& context_;
  std::string leader_address_;
  Duration leader_contact_time_{};
  Duration base_timeout_;
  Duration silence_timeout_{};
  int leaderless_term_count_ = 0;
  Duration timer_start_time_{};
  double timer_factor_ = 1;
  bool is_timer_forced_ = true;  // Expires now. A starting replica does not wait.

  Phase phase_ = Phase::idle;
  int attempt_count_ = 0;  // Pre-votes started or conceded in this term since a leader was heard.
  Duration request_time_{};
  Duration seed_warning_time_{};  // The time of the latest warning about awaited seeds.
  std::map<std::string, Claim> grants_;
  // Present while grants_, which then no longer changes, awaits its confirmation.
  std::optional<std::map<std::string, Claim>> confirmations_;
  RecoveryVoteFilter recovery_filter_;

  // The vote of the current term. It is not stored: a replica starts with a vote for nobody.
  std::optional<Candidate> vote_ = Candidate{};
  bool is_vote_unsent_ = false;
};

}  // namespace nimbara::raft
