#include "raft/election.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include "core/planted_bugs.h"
#include "core/recovery_term.h"
#include "raft/quorum.h"

namespace nimbara::raft {
namespace {

constexpr int max_backoff_factor = 8;
constexpr std::uint64_t max_jitter_permille = 400;
// A non-voter campaigns late. It must at all, because its log may be the newest while a candidate
// with an uncommitted promotion needs its vote.
constexpr double non_voter_timer_factor = 4;
// Among two candidates in one term, the preferred one retries early, in case the vote is split.
constexpr double split_vote_timer_factor = 0.2;
constexpr Duration seed_warning_interval = 5s;

Trust classify_grant(const std::map<std::string, Claim>& grants, const Member& member) {
  const auto grant = grants.find(member.address);
  if (grant == grants.end()) return Trust::absent;
  Claim claim = grant->second;
  if (is_bug_planted("vote_while_unverified")) {
    claim.is_verified = true;
    claim.incarnation = member.incarnation;
  }
  return classify_replica(member, claim);
}

}  // namespace

Election::Election(Context& context)
    : context_(context),
      base_timeout_(context.options.min_election_timeout),
      timer_start_time_(context.now) {}

Duration Election::get_timeout() const {
  return base_timeout_ * std::clamp(leaderless_term_count_, 1, max_backoff_factor);
}

bool Election::has_recent_leader_contact() const {
  if (leader_address_ == context_.options.address) return true;
  // Followers hear the last heartbeat up to one interval apart.
  return !leader_address_.empty() && context_.now - leader_contact_time_ <
                                         silence_timeout_ - context_.options.heartbeat_interval;
}

void Election::restart_timer() {
  timer_start_time_ = context_.now;
  timer_factor_ = 1 + static_cast<double>(context_.random() % max_jitter_permille) / 1000;
  is_timer_forced_ = false;
}

void Election::handle_term_change() {
  leader_address_.clear();
  leaderless_term_count_ = std::min(leaderless_term_count_ + 1, max_backoff_factor);
  attempt_count_ = 0;
  phase_ = Phase::idle;
  vote_.reset();
  is_vote_unsent_ = false;
  restart_timer();
}

void Election::handle_leader_contact(const std::string& address, Duration election_timeout,
                                     Duration silence_timeout) {
  leader_address_ = address;
  leader_contact_time_ = context_.now;
  base_timeout_ = election_timeout;
  silence_timeout_ = silence_timeout;
  leaderless_term_count_ = 0;
  attempt_count_ = 0;
  phase_ = Phase::idle;
  // A vote that was decided while unverified must not leave after the verification.
  is_vote_unsent_ = false;
  restart_timer();
  // Without a random factor: decide_pre_vote separates simultaneous candidates.
  if (silence_timeout != election_timeout) {
    timer_factor_ = to_seconds(silence_timeout) / to_seconds(election_timeout);
  }
}

void Election::handle_leader_loss() {
  leader_address_.clear();
  is_timer_forced_ = true;
}

void Election::handle_resignation() {
  leader_address_.clear();
  restart_timer();
}

void Election::handle_connection_established() { request_time_ = context_.now; }

std::strong_ordering Election::compare_with_own_log(const wire::VoteRequest& request) const {
  const LogIndex last_index = context_.log.get_last_index();
  return std::pair(Term{request.last_term()}, LogIndex{request.last_index()}) <=>
         std::pair(context_.log.get_term(last_index), last_index);
}

bool Election::is_preferred_over(const wire::Envelope& envelope) const {
  const std::strong_ordering log_order = compare_with_own_log(envelope.vote_request());
  if (std::is_neq(log_order)) return std::is_lt(log_order);
  std::vector<std::string_view> addresses;
  for (const Member& member : context_.log.get_membership()) addresses.push_back(member.address);
  std::ranges::sort(addresses);
  const std::size_t position =
      context_.options.preferred_position % std::max<std::size_t>(addresses.size(), 1);
  const auto get_rank = [&](std::string_view address) {
    return std::pair(position > 0 && address < addresses[position], address);
  };
  return get_rank(context_.options.address) < get_rank(envelope.sender_address());
}

void Election::handle_vote_request(const wire::Envelope& envelope) {
  const wire::VoteRequest& request = envelope.vote_request();
  if (context_.is_recovery_forced && !context_.is_verified &&
      !recovery_filter_.accept_request(envelope, context_.now)) {
    return;
  }
  Candidate candidate{envelope.sender_address(), envelope.sender_incarnation()};
  if (request.is_pre_vote()) {
    if (decide_pre_vote(envelope)) send_grant(candidate, /*is_pre_vote=*/true);
  } else if (request.is_confirmation()) {
    if (vote_ != candidate || is_vote_unsent_) return;
    send_grant(candidate, /*is_pre_vote=*/false, /*is_confirmation=*/true);
    restart_timer();
  } else if (std::is_gteq(compare_with_own_log(request)) && (!vote_ || vote_ == candidate)) {
    vote_ = std::move(candidate);
    is_vote_unsent_ = true;
    phase_ = Phase::idle;
    restart_timer();
  } else if (phase_ == Phase::vote && leaderless_term_count_ == 1 && is_preferred_over(envelope)) {
    timer_factor_ = split_vote_timer_factor;
  }
}

// Followers that see the same reset start their pre-votes together. In a term's first attempt they
// concede to the newest log, then to the preferred address, so that the vote is not split. Later
// attempts concede to nobody, because the preferred replica may be unable to win.
bool Election::decide_pre_vote(const wire::Envelope& envelope) {
  const std::string& address = envelope.sender_address();
  if (address == leader_address_) handle_leader_loss();
  if (has_recent_leader_contact()) return false;
  const bool is_first_attempt = attempt_count_ <= 1;
  const bool is_competing = is_first_attempt && phase_ == Phase::pre_vote;
  if (is_competing && is_preferred_over(envelope)) {
    send_request(address);  // It may have refused this replica before it noticed the failure.
    return false;
  }
  if (std::is_lt(compare_with_own_log(envelope.vote_request()))) return false;
  if (!is_first_attempt) return true;
  if (is_competing) phase_ = Phase::idle;
  leader_address_.clear();
  attempt_count_ = 2;
  restart_timer();
  return true;
}

void Election::handle_vote_grant(const wire::Envelope& envelope) {
  const wire::VoteGrant& grant = envelope.vote_grant();
  const std::string& address = envelope.sender_address();
  if (grant.candidate_incarnation() != context_.incarnation ||
      phase_ != (grant.is_pre_vote() ? Phase::pre_vote : Phase::vote) ||
      (!find_member(context_.log.get_membership(), address) &&
       std::ranges::count(list_awaited_seeds(), address) == 0)) {
    return;
  }
  if (!confirmations_) {
    grants_[address] = read_sender_claim(envelope);
  } else if (const auto vote = grants_.find(address);
             grant.is_confirmation() && vote != grants_.end() &&
             vote->second.incarnation == envelope.sender_incarnation()) {
    confirmations_->insert(*vote);
  }
}

void Election::start_phase(Phase phase) {
  // A seed's grant also holds for the repetitions of a pre-vote, because the seed may have stopped.
  std::vector<std::string> seed_addresses;
  if (phase_ == Phase::pre_vote && phase == Phase::pre_vote)
    seed_addresses = context_.list_required_seeds();
  std::erase_if(grants_, [&](const auto& grant) {
    return std::ranges::count(seed_addresses, grant.first) == 0;
  });
  grants_[context_.options.address] = context_.get_claim();
  phase_ = phase;
  leader_address_.clear();
  confirmations_.reset();
  request_time_ = context_.now;
  restart_timer();
}

// A replica claims is_recovery_forced until it has seen its barrier commit. The recovery is over
// once the membership has that replica's id, and this replica has had a leader, which sets
// silence_timeout_.
bool Election::is_forced_recovery() const {
  return phase_ == Phase::pre_vote &&
         std::ranges::any_of(context_.log.get_membership(), [&](const Member& member) {
           const auto grant = grants_.find(member.address);
           return grant != grants_.end() && grant->second.is_recovery_forced &&
                  (silence_timeout_ == Duration{} ||
                   classify_replica(member, grant->second) == Trust::forced_replacement);
         });
}

// Every survivor may have missed an earlier forced recovery, whose term only the time bounds.
Term Election::choose_recovery_term() const {
  const auto& get_wall_time_s = context_.options.get_wall_time_s;
  return Term{std::max(to_number(context_.term) + forced_recovery_term_increment,
                       get_wall_time_s ? get_wall_time_s() * forced_recovery_term_increment : 0)};
}

void Election::start_candidacy() {
  context_.term = is_forced_recovery() ? choose_recovery_term() : get_successor(context_.term);
  context_.writes.add_term(context_.term);
  handle_term_change();
  vote_ = Candidate{context_.options.address, context_.incarnation};
  start_phase(Phase::vote);
}

std::vector<std::string> Election::list_awaited_seeds() const {
  if (phase_ != Phase::pre_vote) return {};
  std::vector<std::string> addresses = context_.list_required_seeds();
  std::erase_if(addresses, [&](const std::string& address) { return grants_.contains(address); });
  return addresses;
}

bool Election::has_won_phase() const {
  return list_awaited_seeds().empty() &&
         has_quorum(context_.log.get_membership(),
                    std::bind_front(classify_grant, std::cref(grants_)));
}

bool Election::confirm_votes() {
  const Membership& membership = context_.log.get_membership();
  if (has_verified_quorum(membership, std::bind_front(classify_grant, std::cref(grants_))))
    return true;
  if (!confirmations_) {
    confirmations_.emplace().insert(*grants_.find(context_.options.address));
    request_time_ = context_.now;
    restart_timer();
  }
  return has_quorum(membership, std::bind_front(classify_grant, std::cref(*confirmations_)));
}

bool Election::poll() {
  // Votes, and requests for them, leave only after the term is durable.
  if (phase_ == Phase::vote || is_vote_unsent_) {
    if (!context_.writes.is_everything_synced()) {
      timer_start_time_ = context_.now;
      return false;
    }
    if (is_vote_unsent_ && vote_) send_grant(*vote_, /*is_pre_vote=*/false);
    is_vote_unsent_ = false;
    if (phase_ == Phase::vote && has_won_phase() && confirm_votes()) return true;
  }
  const Member* self = find_member(context_.log.get_membership(), context_.options.address);
  if (!self) return false;
  const double factor = timer_factor_ * (self->is_voter ? 1 : non_voter_timer_factor);
  const Duration expiry_time = timer_start_time_ + from_seconds(to_seconds(get_timeout()) * factor);
  if (context_.now >= expiry_time || (is_timer_forced_ && self->is_voter)) {
    attempt_count_ = std::min(attempt_count_ + 1, 2);
    start_phase(Phase::pre_vote);
  } else {
    context_.request_poll(expiry_time);
  }
  if (phase_ == Phase::pre_vote && has_won_phase()) {
    start_candidacy();
  } else if (phase_ != Phase::idle) {
    send_requests();
  }
  return false;
}

void Election::send_requests() {
  if (context_.now >= request_time_) {
    request_time_ = context_.now + context_.options.heartbeat_interval;
    const auto& answers = confirmations_ ? *confirmations_ : grants_;
    for (const Member& member : context_.log.get_membership()) {
      if (member.is_voter && !answers.contains(member.address)) send_request(member.address);
    }
    const std::vector<std::string> seed_addresses = list_awaited_seeds();
    for (const std::string& address : seed_addresses) send_request(address);
    if (!seed_addresses.empty() && context_.now - seed_warning_time_ >= seed_warning_interval) {
      seed_warning_time_ = context_.now;
      spdlog::warn(
          "raft {}: this disk has no other voter, but {} may have a newer log; start each, or "
          "remove it from --replicas if it is not a member",
          context_.options.address, fmt::join(seed_addresses, ", "));
    }
  }
  context_.request_poll(request_time_);
}

void Election::send_request(const std::string& address) {
  wire::Envelope envelope;
  wire::VoteRequest& request = *envelope.mutable_vote_request();
  const LogIndex last_index = context_.log.get_last_index();
  request.set_is_pre_vote(phase_ == Phase::pre_vote);
  request.set_is_confirmation(confirmations_.has_value());
  request.set_last_index(to_number(last_index));
  request.set_last_term(to_number(context_.log.get_term(last_index)));
  context_.send_message(address, std::move(envelope));
}

void Election::send_grant(const Candidate& candidate, bool is_pre_vote, bool is_confirmation) {
  wire::Envelope envelope;
  wire::VoteGrant& grant = *envelope.mutable_vote_grant();
  grant.set_is_pre_vote(is_pre_vote);
  grant.set_is_confirmation(is_confirmation);
  grant.set_candidate_incarnation(candidate.incarnation);
  context_.send_message(candidate.address, std::move(envelope));
}

}  // namespace nimbara::raft
