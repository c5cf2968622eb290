#include "simulation/writer/outbox.h"

#include <algorithm>

namespace nimbara::simulation {
namespace {

// Gateways resend, so an input beyond the limit is dropped.
constexpr int max_returned_input_count = 16'384;

}  // namespace

void Outbox::resume(Sequence saved_sequence) {
  is_attached_ = true;
  ++attachment_count_;
  handle_saved(saved_sequence);
  for (const UnsavedRecord& record : unsaved_records_) link_.send_serialized(record.message);
}

void Outbox::raise_saved_sequence(Sequence sequence) {
  saved_sequence_ = std::clamp(sequence, saved_sequence_, last_sequence_);
}

void Outbox::handle_saved(Sequence sequence) {
  raise_saved_sequence(sequence);
  while (!unsaved_records_.empty() && unsaved_records_.front().sequence <= sequence) {
    for (const MessageKey& key : unsaved_records_.front().consumed_messages) {
      consumed_messages_.erase(key);
    }
    unsaved_records_.pop_front();
  }
}

Sequence Outbox::send_record(proto::SessionRecord record,
                             std::vector<MessageKey> consumed_messages) {
  last_sequence_ = get_successor(last_sequence_);
  record.set_session(to_number(session_));
  record.set_sequence(to_number(last_sequence_));
  observations_->take_unsaved_positions(*record.mutable_observations());
  proto::ToReplica message;
  *message.mutable_session_record() = std::move(record);
  unsaved_records_.push_back(
      {last_sequence_, message.SerializeAsString(), std::move(consumed_messages)});
  if (is_attached_) link_.send_serialized(unsaved_records_.back().message);
  return last_sequence_;
}

void Outbox::send_request(const proto::ToReplica& message) {
  if (is_attached_) link_.send(message);
}

void Outbox::return_input(proto::Input input) {
  if (returned_inputs_.inputs().inputs_size() >= max_returned_input_count) return;
  *returned_inputs_.mutable_inputs()->add_inputs() = std::move(input);
}

void Outbox::flush_returned_inputs() {
  if (is_attached_ && returned_inputs_.has_inputs())
    link_.send(std::exchange(returned_inputs_, {}));
}

}  // namespace nimbara::simulation
