#include "log/pipeline/record_proposer.h"

#include "coordinator/failure_detector.h"
#include "log/peers/log_timing.h"
#include "log/peers/message_encoding.h"
#include "protocol/codec/varint.h"

namespace nimbara::shard {
namespace {

// Returns the bytes of session_record, if it is the only field of the ToReplica `message`.
std::optional<std::string_view> find_session_record(std::string_view message) {
  constexpr std::uint64_t tag = proto::ToReplica::kSessionRecordFieldNumber << 3U | 2U;
  VarintReader reader(message);
  if (reader.read_varint() != tag) return std::nullopt;
  const std::string_view field = reader.read_bytes(reader.read_varint());
  if (reader.has_failed() || reader.get_remaining_byte_count() > 0) return std::nullopt;
  return field;
}

bool is_ordered_across_shards(const proto::Transaction& transaction) {
  return !transaction.membership_changes().empty() ||
         std::ranges::any_of(transaction.events(), [](const proto::Event& event) {
           return event.has_area() || event.has_channel();
         });
}

}  // namespace

void RecordProposer::propose(proto::Record record) {
  queue_record(serialize_with_times(std::move(record), environment_.get_time()));
  flush_records();
}

void RecordProposer::propose_session_record(const proto::SessionRecord& session_record,
                                            std::string_view message,
                                            const ShardMetadata& metadata) {
  const Instant now = environment_.get_time();
  proto::Record record;
  if (std::ranges::any_of(session_record.batch().transactions(), is_ordered_across_shards)) {
    record.mutable_known_indexes()->Assign(clock_.get_known_indexes().begin(),
                                           clock_.get_known_indexes().end());
  }
  std::string bytes = serialize_with_times(std::move(record), now);
  const std::optional<std::string_view> received = find_session_record(message);
  append_bytes_field(proto::Record::kSessionRecordFieldNumber,
                     received ? *received : session_record.SerializeAsString(), bytes);
  queue_record(std::move(bytes));
  const bool may_wait =
      session_record.has_batch() && collect_batch(session_record.batch().header(), metadata, now);
  // The handoffs that follow a partition's step join the final batches, which wait only briefly.
  const bool follows_step =
      waiting_records_.size() > 1 && collected_step_.is_final && missing_batch_count_ > 0;
  if (!may_wait && !follows_step) flush_records();
}

Instant RecordProposer::poll(Instant now) {
  if (now >= collection_deadline_) flush_records();
  return waiting_records_.empty() ? Instant::max() : collection_deadline_;
}

bool RecordProposer::collect_batch(const proto::BatchHeader& header, const ShardMetadata& metadata,
                                   Instant now) {
  const Step step{Slot{header.slot()}, header.type() == proto::BATCH_STEP};
  if (!step.is_final && header.type() != proto::BATCH_EARLY_STEP) return false;
  const Duration step_duration = coordinator::get_step_duration(metadata);
  const std::int64_t next_slot =
      std::chrono::microseconds{get_world_time_us(now)} / step_duration + 1;
  if (step > collected_step_ && std::cmp_less_equal(header.slot(), next_slot)) {
    collected_step_ = step;
    missing_batch_count_ = metadata.map.partitions_size();
    const LogTiming timing{.step = step_duration};
    collection_deadline_ =
        now + (step.is_final ? timing.batch_collection : timing.early_batch_collection);
  }
  if (step != collected_step_ || missing_batch_count_ == 0) return false;
  return --missing_batch_count_ > 0;
}

std::string RecordProposer::serialize_with_times(proto::Record record, Instant now) {
  record.set_is_leader_start(!has_stamped_record_);
  record.set_leader_term(has_stamped_record_ ? 0 : to_number(term_));
  has_stamped_record_ = true;
  record.clear_observations();  // An administrator's proposal may have any field.
  observations_.take_unsaved_positions(*record.mutable_observations());
  record.set_wall_time_us(to_microseconds(environment_.get_wall_time().time_since_epoch()));
  record.set_world_time_us(get_world_time_us(now));
  return record.SerializeAsString();
}

void RecordProposer::queue_record(std::string bytes) {
  unapplied_byte_counts_.push_back(bytes.size());
  unapplied_byte_count_ += bytes.size();
  waiting_records_.push_back(std::move(bytes));
}

void RecordProposer::flush_records() {
  for (std::string& record : waiting_records_) log_.propose(std::move(record));
  waiting_records_.clear();
}

void RecordProposer::handle_applied() {
  // The host proposes CreateWorld itself.
  if (unapplied_byte_counts_.empty()) return;
  unapplied_byte_count_ -= unapplied_byte_counts_.front();
  unapplied_byte_counts_.pop_front();
}

}  // namespace nimbara::shard
