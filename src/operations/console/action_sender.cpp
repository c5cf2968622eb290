#include "operations/console/action_sender.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <deque>
#include <future>
#include <set>

#include "auth/token.h"
#include "client.h"
#include "core/limits.h"
#include "net/event_loop.h"
#include "operations/console/api_error.h"
#include "operations/console/gateway_probe.h"
#include "operations/history/database/value_json.h"

namespace nimbara::console {
namespace {

constexpr Duration login_retry_delay = 1s;

constexpr Duration term_poll_interval = 100ms;

struct Submission {
  std::optional<Operation> operation;  // Without one, it only awaits the login.
  Instant deadline;
  std::promise<std::int64_t> id;
  // Set by the sender as it saves the operation, or by the submitter as it gives up.
  std::shared_ptr<std::atomic_flag> is_claimed = std::make_shared<std::atomic_flag>();
};

}  // namespace

class ActionSender::Implementation final : public Process, private ClientObserver {
 public:
  Implementation(std::vector<std::string> gateway_addresses,
                 std::function<std::string()> read_token_secret, OperationLog& log)
      : gateway_addresses_(std::move(gateway_addresses)),
        read_token_secret_(std::move(read_token_secret)),
        log_(log),
        host_(loop_.add_host({.handle_dial_failure = [this](const std::string& cause) {
          dial_errors_.insert(cause);
        }})) {
    host_.start(*this);
    result_ = std::async(std::launch::async, [this] { loop_.run(); }).share();
  }

  ~Implementation() override {
    loop_.stop();
    result_.wait();
  }

  void handle_connect(ConnectionId connection, const PeerIdentity& peer) override {
    if (client_) client_->handle_connect(connection, peer);
  }
  void handle_message(ConnectionId connection, std::string_view message) override {
    if (client_) client_->handle_message(connection, message);
    std::ignore = await_saved_changes();
  }
  void handle_disconnect(ConnectionId connection) override {
    if (client_) client_->handle_disconnect(connection);
  }

  Instant poll() override {
    if (log_.get_term() != term_) restart_term();
    if (client_ && client_->is_finished()) client_.reset();
    const bool needs_login =
        term_ != 0 && !client_ &&
        !(submissions_.empty() && sent_operations_.empty() && lost_operations_.empty());
    if (needs_login && host_.get_time() >= next_login_time_) start_login();
    if (is_logged_in()) {
      drop_lost_results();
      resend_lost_operations();
    }
    send_submissions();
    if (await_saved_changes()) {
      for (const proto::Action& action : std::exchange(unsent_actions_, {}))
        client_->send_action(action);
    }
    in_flight_count_ = sent_operations_.size();
    Instant deadline = client_ ? client_->poll() : Instant::max();
    std::ignore = await_saved_changes();
    deadline = std::min(deadline, host_.get_time() + term_poll_interval);
    if (needs_login || (client_ && client_->is_finished())) {
      deadline = std::min(deadline, next_login_time_);
    }
    return submissions_.empty() ? deadline : std::min(deadline, submissions_.front().deadline);
  }

  void request_shutdown() override {}
  [[nodiscard]] bool is_finished() const override { return false; }

 private:
  friend class ActionSender;

  [[nodiscard]] bool is_logged_in() const { return client_ && client_->is_logged_in(); }

  void end_session() {
    if (client_) client_->abort_session();
    client_.reset();
    sent_operations_.clear();
    lost_operations_.clear();
    unsent_actions_.clear();
    has_unsaved_changes_ = false;
    term_ = 0;
  }

  // The pending operations may be another console's.
  void restart_term() {
    end_session();
    term_ = log_.get_term();
    if (term_ == 0) return;
    for (Operation& operation : log_.list_pending()) {
      if (operation.actor != ObjectId{} && !operation.is_accepted)
        sent_operations_.push_back(std::move(operation));
    }
  }

  // Blocks while shard 0 is down, in which the service character could not act either. Returns
  // false if the term has ended.
  [[nodiscard]] bool await_saved_changes() {
    if (!std::exchange(has_unsaved_changes_, false) ||
        (log_.wait_until_saved() && log_.get_term() == term_))
      return true;
    end_session();
    return false;
  }

  [[nodiscard]] std::uint64_t get_next_sequence() const {
    const ActionBacklog backlog = client_->export_actions();
    return backlog.first_sequence + backlog.actions.size() + unsent_actions_.size();
  }

  void enqueue_action(const proto::Action& action) {
    unsent_actions_.push_back(action);
    has_unsaved_changes_ = true;
  }

  // A login ends the session of any other console, so only a confirmed primary makes one.
  void start_login() {
    next_login_time_ = host_.get_time() + login_retry_delay;
    if (gateway_addresses_.empty() || !log_.wait_until_saved(/*confirms_term=*/true)) return;
    const TokenClaims claims{.account = log_.get_service_account(),
                             .expiry_time = host_.get_wall_time() + own_token_lifetime,
                             .is_service = true};
    ClientOptions options{gateway_addresses_};
    try {
      options.token = sign_token(claims, read_token_secret_());
    } catch (const std::runtime_error& error) {  // The file may be half written.
      session_error_ = error.what();
      return;
    }
    options.backlog = make_backlog();
    client_.emplace(host_, std::move(options), static_cast<ClientObserver&>(*this));
  }

  // Each action has its saved sequence. A missing one is that of a staff command that the history
  // has finished, so it is applied, and the owner drops the empty action that stands for it.
  [[nodiscard]] ActionBacklog make_backlog() const {
    ActionBacklog backlog;
    if (!sent_operations_.empty())
      backlog.first_sequence = sent_operations_.front().action_sequence;
    for (const Operation& sent : sent_operations_) {
      backlog.actions.resize(sent.action_sequence - backlog.first_sequence);
      backlog.actions.push_back(sent.action);
    }
    return backlog;
  }

  // An old copy of the database has actions whose results the character no longer keeps.
  void drop_lost_results() {
    if (!sent_operations_.empty()) drop_results_before(client_->export_actions().first_sequence);
  }

  // Finds the pending operations that are neither applied nor in the backlog. One that was saved
  // for another world may have applied there.
  void collect_lost_operations(std::uint64_t next_sequence) {
    lost_operations_.clear();
    for (Operation& operation : log_.list_pending()) {
      if (operation.actor == ObjectId{} || (!operation.is_accepted && !sent_operations_.empty()))
        continue;
      const bool is_lost = operation.action_sequence >= next_sequence;
      // A return was planned from records that may be lost too.
      if (operation.actor != client_->get_character() || next_sequence == 1 ||
          (is_lost && operation.action.staff().has_restore())) {
        log_.finish_operation(operation.id, unknown_result);
      } else if (is_lost) {
        lost_operations_.push_back(std::move(operation));
      }
    }
  }

  // It follows the frame of the login, which has results for the dropped backlog's sequences.
  void resend_lost_operations() {
    for (; !lost_operations_.empty() && sent_operations_.size() < max_action_window;
         lost_operations_.pop_front()) {
      Operation& operation = sent_operations_.emplace_back(std::move(lost_operations_.front()));
      operation.action_sequence = get_next_sequence();
      operation.is_accepted = false;
      log_.renumber_action(operation.id, operation.action_sequence);
      enqueue_action(operation.action);
    }
  }

  void drop_results_before(std::uint64_t sequence) {
    while (!sent_operations_.empty() && sent_operations_.front().action_sequence < sequence) {
      log_.finish_operation(sent_operations_.front().id, unknown_result);
      sent_operations_.pop_front();
    }
  }

  void send_submissions() {
    for (; !submissions_.empty(); submissions_.pop_front()) {
      Submission& submission = submissions_.front();
      if (is_logged_in() && !submission.operation) {
        submission.id.set_value(0);
      } else if (is_logged_in() && sent_operations_.size() < max_action_window) {
        if (submission.is_claimed->test_and_set()) continue;
        try {
          submission.id.set_value(send_operation(*std::move(submission.operation)));
        } catch (const ApiError&) {
          submission.id.set_exception(std::current_exception());
        }
      } else if (host_.get_time() >= submission.deadline) {
        submission.id.set_exception(std::make_exception_ptr(
            ApiError(ErrorStatus::unavailable, describe_delay() + "; nothing was sent")));
      } else {
        return;
      }
    }
  }

  [[nodiscard]] std::string describe_delay() const {
    if (term_ == 0) return "this console is not the primary";
    if (is_logged_in()) return fmt::format("{} actions await their results", max_action_window);
    if (gateway_addresses_.empty()) return "the console knows no gateway; start it with --gateways";
    std::set<std::string> causes = dial_errors_;
    if (!session_error_.empty()) causes.insert(session_error_);
    return fmt::format("the console is not logged in at {}{}", fmt::join(gateway_addresses_, ", "),
                       causes.empty() ? "" : fmt::format(" ({})", fmt::join(causes, "; ")));
  }

  void require_complete_keys() const {
    const std::vector<OperationGap> gaps = log_.list_open_gaps();
    if (!gaps.empty()) throw ApiError(ErrorStatus::unavailable, describe_gap(gaps.front()));
  }

  std::int64_t send_operation(Operation operation) {
    if (const auto& key = operation.idempotency_key) {
      if (const auto earlier = log_.find_by_key(operation.staff_name, *key)) return earlier->id;
    }
    operation.actor = client_->get_character();
    operation.action_sequence = get_next_sequence();
    log_.detect_gap(operation.actor, operation.action_sequence - 1);
    if (operation.idempotency_key) require_complete_keys();
    operation.id = log_.insert_operation(operation);
    enqueue_action(operation.action);
    return sent_operations_.emplace_back(std::move(operation)).id;
  }

  // The next action acknowledges this result. The host writes to a player link only between its
  // calls of this process, which each await the log, so the result is saved first.
  void handle_result(const proto::ActionResult& result) override {
    drop_results_before(result.sequence());
    if (sent_operations_.empty() || sent_operations_.front().action_sequence != result.sequence())
      return;
    const Operation& operation = sent_operations_.front();
    has_unsaved_changes_ = true;
    if (operation.action.has_staff() && result.code() == proto::RESULT_OK) {
      log_.mark_accepted(operation.id);
    } else {
      log_.finish_operation(operation.id, get_result_name(result.code()),
                            history::convert_value(result.detail()).text,
                            ObjectId{result.object()});
    }
    sent_operations_.pop_front();
  }

  void handle_connection_event(const ConnectionEvent& event) override {
    if (event.type == ConnectionEvent::Type::logged_in) {
      session_error_.clear();
      const std::uint64_t next_sequence = client_->export_actions().first_sequence;
      // The client has dropped a backlog that follows lost actions.
      if (!sent_operations_.empty() && next_sequence < sent_operations_.front().action_sequence)
        sent_operations_.clear();
      collect_lost_operations(next_sequence);
      log_.roll_back_lost_operations(client_->get_character(), next_sequence);
    }
    if (event.type != ConnectionEvent::Type::session_ended) return;
    session_error_ = fmt::format("{}: {}", get_reason_name(event.end_reason), event.detail);
    spdlog::warn("the service character's session ended: {}", session_error_);
  }

  std::vector<std::string> gateway_addresses_;
  std::function<std::string()> read_token_secret_;
  OperationLog& log_;
  net::EventLoop loop_;
  net::Host& host_;
  std::uint64_t term_ = 0;  // That of log_, for which the members below are valid.
  std::optional<Client> client_;
  std::vector<proto::Action> unsent_actions_;  // Of the last sent_operations_; they await the log.
  bool has_unsaved_changes_ = false;
  Instant next_login_time_;
  std::string session_error_;
  std::set<std::string> dial_errors_;             // Since submissions_ was last empty.
  std::deque<Submission> submissions_;            // By deadline.
  std::deque<Operation> sent_operations_;         // Without an action result; ascending sequences.
  std::deque<Operation> lost_operations_;         // They need new sequences.
  std::atomic<std::size_t> in_flight_count_ = 0;  // The size of sent_operations_ at the last poll.
  std::shared_future<void> result_;
};

ActionSender::ActionSender(std::vector<std::string> gateway_addresses,
                           std::function<std::string()> read_token_secret, OperationLog& log)
    : implementation_(std::make_unique<Implementation>(std::move(gateway_addresses),
                                                       std::move(read_token_secret), log)) {}

ActionSender::~ActionSender() = default;

std::int64_t ActionSender::submit_operation(Operation operation, Instant deadline) {
  return await_submission(std::move(operation), deadline);
}

void ActionSender::await_login(Instant deadline) { await_submission(std::nullopt, deadline); }

std::int64_t ActionSender::await_submission(std::optional<Operation> operation, Instant deadline) {
  const auto submission = std::make_shared<Submission>(Submission{std::move(operation), deadline});
  std::future<std::int64_t> id = submission->id.get_future();
  const std::shared_ptr<std::atomic_flag> is_claimed = submission->is_claimed;
  implementation_->loop_.post([sender = implementation_.get(), submission] {
    std::deque<Submission>& queue = sender->submissions_;
    if (queue.empty()) sender->dial_errors_.clear();
    const auto next =
        std::ranges::upper_bound(queue, submission->deadline, {}, &Submission::deadline);
    queue.insert(next, std::move(*submission));
    sender->host_.request_poll();
  });
  while (id.wait_for(100ms) != std::future_status::ready) {
    check_running();
    // The thread answers at the deadline with a more specific cause, unless it awaits the log.
    if (Instant::clock::now() >= deadline + 2 * term_poll_interval && !is_claimed->test_and_set())
      throw ApiError(ErrorStatus::unavailable, "shard 0 does not answer; nothing was sent");
  }
  return id.get();
}

std::size_t ActionSender::get_in_flight_count() const { return implementation_->in_flight_count_; }

void ActionSender::check_running() const {
  const std::shared_future<void> result = implementation_->result_;
  if (result.wait_for(0s) == std::future_status::ready) result.get();
}

}  // namespace nimbara::console
