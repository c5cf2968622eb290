#include "log/recovery/fenced_leader.h"

#include <spdlog/spdlog.h>

#include "authority/state/cut_verification.h"
#include "core/recovery_term.h"
#include "protocol/codec/districts.h"

namespace nimbara::shard {
namespace {

bool needs_fence_record(const ShardMetadata& metadata, Term term) {
  return has_recovery_between(metadata.lineage.leader_term(), to_number(term));
}

}  // namespace

bool is_leader_fenced(const ShardMetadata& metadata, Term term) {
  return metadata.transfers.is_fenced || needs_fence_record(metadata, term);
}

FencedLeader::FencedLeader(Environment& environment, const Authority& authority, RecordLog& log,
                           PeerTable& peers, LeaderClock& clock, Term term)
    : environment_(environment),
      authority_(authority),
      term_(term),
      proposer_(environment, log, clock, term),
      links_(environment, authority, peers, clock) {
  const proto::WorldDefinition& definition = *authority.get_metadata().definition;
  for (std::uint32_t shard = 0; shard < get_shard_count(definition); ++shard) {
    if (shard == definition.shard()) continue;
    awaited_shards_.insert(ShardId{shard});
    requests_.add_request(ShardId{shard}, ShardId{shard});
  }
  if (!awaited_shards_.empty())
    spdlog::warn("after the forced recovery, this shard is fenced until every shard has answered");
  if (!needs_fence_record(authority.get_metadata(), term)) return;
  // It must be the first record, which replaces the lineage's term.
  proto::Record record;
  record.mutable_fence_lost_records()->set_recovery_id(
      std::max<std::uint64_t>(environment.draw_random_number(), 1));
  proposer_.propose(std::move(record));
}

// LeaderService takes its fences from the state, so no FenceShard may follow FinishReconciliation
// unapplied. The other shard sends its request again to that service.
void FencedLeader::handle_request(ConnectionId connection, const std::string& bytes) {
  const std::optional<proto::ShardMessage> request = links_.handle_request(connection, bytes);
  if (!request || !request->has_fence_request() || is_resuming_) return;
  responder_.handle_request(connection, ShardId{request->source_shard()}, request->fence_request());
}

void FencedLeader::handle_link_message(ConnectionId connection, std::string_view bytes) {
  const std::optional<proto::ShardMessage> answer = links_.handle_answer(connection, bytes);
  for (const ShardId shard : links_.take_leader_changes()) requests_.restart_destination(shard);
  if (!answer || !answer->has_dependencies()) return;
  const ShardId source{answer->source_shard()};
  if (awaited_shards_.erase(source) == 0) return;
  requests_.remove_request(source);
  for (const std::string& gap :
       list_cut_gaps(authority_.get_metadata(), source, answer->dependencies())) {
    spdlog::error("this shard stays fenced: {}; see `nimbara status`", gap);
    gaps_.insert(gap);
  }
  if (!awaited_shards_.empty() || !gaps_.empty()) return;
  spdlog::info("no shard depends on a lost record, so this shard resumes");
  is_resuming_ = true;
  proto::Record record;
  record.mutable_finish_reconciliation();
  proposer_.propose(std::move(record));
}

void FencedLeader::handle_applied() {
  proposer_.handle_applied();
  responder_.handle_applied();
}

Instant FencedLeader::poll() {
  if (needs_fence_record(authority_.get_metadata(), term_)) return links_.poll();
  send_due_requests();
  return std::min(requests_.get_deadline(), links_.poll());
}

proto::Status::RecoveryFence FencedLeader::describe_fence() const {
  proto::Status::RecoveryFence fence;
  for (const ShardId shard : awaited_shards_) fence.add_awaited_shards(to_number(shard));
  fence.mutable_gaps()->Assign(gaps_.begin(), gaps_.end());
  return fence;
}

void FencedLeader::send_due_requests() {
  const std::vector<std::uint64_t>& ids = authority_.get_metadata().transfers.recovery_ids;
  proto::ShardMessage message;
  message.mutable_fence_request()->mutable_recovery_ids()->Assign(ids.begin(), ids.end());
  message.mutable_fence_request()->set_term(to_number(term_));
  for (const auto& due : requests_.take_due_requests(environment_.get_time()))
    links_.send(due.destination, message);
}

}  // namespace nimbara::shard
