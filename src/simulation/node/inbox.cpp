#include "simulation/node/inbox.h"

#include "protocol/codec/packed_moves.h"

namespace nimbara::simulation {
namespace {

constexpr Duration time_budget = 25ms;
// Above it the node exceeds time_budget, and so stops reading from the leader.
constexpr std::size_t max_byte_count = std::size_t{64} << 20U;

}  // namespace

void Inbox::receive_message(proto::FromReplica& message) {
  if (!has_backlog() && spent_time_ < time_budget) return dispatch_message(message);
  const std::size_t byte_count = message.ByteSizeLong();
  byte_count_ += byte_count;
  messages_.push_back({std::move(message), byte_count});
  while (byte_count_ > max_byte_count) dispatch_oldest_entry();
}

void Inbox::poll() {
  spent_time_ = {};
  while (has_backlog() && spent_time_ < time_budget) dispatch_oldest_entry();
}

void Inbox::discard_backlog() {
  inputs_.clear();
  messages_.clear();
  byte_count_ = 0;
}

void Inbox::dispatch_message(proto::FromReplica& message) {
  if (message.has_inputs()) {
    return visit_inputs(std::move(*message.mutable_inputs()), [this](proto::Input& input) {
      spent_time_ < time_budget ? dispatch_input(input) : inputs_.push_back(std::move(input));
    });
  }
  const Instant start_time = environment_.get_time();
  handle_message_(message);
  spent_time_ += environment_.get_time() - start_time;
}

void Inbox::dispatch_input(proto::Input& input) {
  // Storing a move costs about as much as reading the clock twice.
  if (input.has_move()) return handle_input_(input);
  const Instant start_time = environment_.get_time();
  handle_input_(input);
  spent_time_ += environment_.get_time() - start_time;
}

void Inbox::dispatch_oldest_entry() {
  if (!inputs_.empty()) {
    dispatch_input(inputs_.front());
    inputs_.pop_front();
    return;
  }
  dispatch_message(messages_.front().message);
  byte_count_ -= messages_.front().byte_count;
  messages_.pop_front();
}

}  // namespace nimbara::simulation
