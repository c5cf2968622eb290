#include "log/leader/record_proposer.h"

#include "log/feed/message_encoding.h"

namespace nimbara::shard {

void RecordProposer::propose(proto::Record record) {
  propose_bytes(serialize_with_times(std::move(record)));
}

void RecordProposer::propose_session_record(const proto::SessionRecord& session_record) {
  std::string bytes = serialize_with_times({});
  append_bytes_field(proto::Record::kSessionRecordFieldNumber, session_record.SerializeAsString(),
                     bytes);
  propose_bytes(std::move(bytes));
}

std::string RecordProposer::serialize_with_times(proto::Record record) const {
  record.set_wall_time_us(to_microseconds(environment_.get_wall_time().time_since_epoch()));
  record.set_world_time_us(get_world_time_us());
  return record.SerializeAsString();
}

void RecordProposer::propose_bytes(std::string bytes) {
  unapplied_records_.push_back({bytes.size(), environment_.get_time()});
  unapplied_byte_count_ += bytes.size();
  log_.propose(std::move(bytes));
}

void RecordProposer::handle_applied() {
  // The host proposes CreateWorld itself.
  if (unapplied_records_.empty()) return;
  unapplied_byte_count_ -= unapplied_records_.front().byte_count;
  unapplied_records_.pop_front();
}

}  // namespace nimbara::shard
