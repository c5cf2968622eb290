// The two ends of the link between a replica's apply thread and one of its stages.
#pragma once

#include <variant>

#include "core/mailbox.h"
#include "log/stage/stage_monitor.h"

namespace nimbara::shard {

inline constexpr std::size_t max_mailbox_byte_count = std::size_t{128} << 20U;

// ToStage is a variant with StagePing and StageStop, and FromStage one with their answers.
template <typename ToStage, typename FromStage>
struct StageMailboxes {
  Mailbox<ToStage> inbox{max_mailbox_byte_count};
  Mailbox<FromStage> outbox{max_mailbox_byte_count};

  // The answer wakes nothing, because the apply thread reads it before its next check.
  void answer_ping(Environment& environment) {
    outbox.push_message(StagePong{environment.get_time(), environment.get_cpu_time()});
  }
  void send_to_apply(FromStage message, std::size_t heap_byte_count = 0) {
    outbox.push_message(std::move(message), heap_byte_count);
    outbox.wake_receiver();
  }
};

enum class StageState : std::uint8_t {
  idle,
  serving,   // For a leadership.
  stopping,  // From StageStop until StageStopped.
};

// The apply thread's end. It owns the stage.
template <typename ToStage, typename FromStage>
class StageLink {
 public:
  using Mailboxes = StageMailboxes<ToStage, FromStage>;
  using ProcessFactory = std::function<std::unique_ptr<Process>(Environment&, Mailboxes&)>;

  StageLink(Environment& environment, const std::string& name, const ProcessFactory& make_process) {
    StageHost& host = get_stage_host(environment);
    mailboxes_.outbox.set_waker(host.make_waker());
    stage_ = host.start_stage(name, [&](Environment& stage_environment) {
      mailboxes_.inbox.set_waker(get_stage_host(stage_environment).make_waker());
      return make_process(stage_environment, mailboxes_);
    });
  }

  // The next flush_messages wakes the stage.
  void send_message(ToStage message, std::size_t heap_byte_count = 0) {
    mailboxes_.inbox.push_message(std::move(message), heap_byte_count);
    needs_wakeup_ = true;
  }
  // For a message that the stage needs only when something else wakes it.
  void send_without_wakeup(ToStage message, std::size_t heap_byte_count = 0) {
    mailboxes_.inbox.push_message(std::move(message), heap_byte_count);
  }
  void flush_messages() {
    if (std::exchange(needs_wakeup_, false)) mailboxes_.inbox.wake_receiver();
  }
  [[nodiscard]] bool is_full() const { return mailboxes_.inbox.is_full(); }

  // Calls `handler` for each new message of the stage, except StagePong and StageStopped.
  template <typename Handler>
  void receive_messages(const Handler& handler) {
    for (FromStage& entry : mailboxes_.outbox.take_messages()) {
      std::visit(
          [&]<typename Message>(Message& message) {
            if constexpr (std::is_same_v<Message, StagePong>) {
              monitor_.handle_pong(message);
            } else if constexpr (std::is_same_v<Message, StageStopped>) {
              change_state(StageState::stopping, StageState::idle);
            } else {
              handler(message);
            }
          },
          entry);
    }
  }

  void start_serving() { change_state(StageState::idle, StageState::serving); }
  void stop_serving() {
    change_state(StageState::serving, StageState::stopping);
    send_message(StageStop{});
    flush_messages();
  }
  [[nodiscard]] StageState get_state() const { return state_; }

  // Checks the stage unless it is idle. Call it after receive_messages.
  [[nodiscard]] Instant poll(Instant now) {
    if (state_ == StageState::idle) return Instant::max();
    if (now < check_time_) return check_time_;
    if (monitor_.check_stage(now, stage_->get_cpu_time())) send_message(StagePing{});
    flush_messages();
    return check_time_ = now + log_timing.stage_check_interval;
  }
  [[nodiscard]] const StageMonitor& get_monitor() const { return monitor_; }

 private:
  void change_state(StageState expected_state, StageState new_state) {
    NIMBARA_CHECK(state_ == expected_state, "a stage has state {}; expected {}",
                  static_cast<int>(state_), static_cast<int>(expected_state));
    state_ = new_state;
  }

  Mailboxes mailboxes_;
  StageState state_ = StageState::idle;
  bool needs_wakeup_ = false;
  StageMonitor monitor_;
  Instant check_time_;
  std::unique_ptr<Stage> stage_;  // Last, because its thread uses mailboxes_.
};

}  // namespace nimbara::shard
