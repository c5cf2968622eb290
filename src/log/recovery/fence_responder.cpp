#include "log/recovery/fence_responder.h"

#include <algorithm>

#include "authority/state/cut_verification.h"

namespace nimbara::shard {

bool FenceResponder::handle_request(ConnectionId connection, ShardId source,
                                    proto::FenceShard request) {
  const std::optional<std::uint64_t> unsaved_id = find_unsaved_id(source, request);
  if (!unsaved_id) {
    send_dependencies(connection, source);
    return false;
  }
  waiting_requests_[source] = {connection, request};
  if (!proposed_recoveries_.emplace(source, *unsaved_id).second) return false;
  links_.fence_shard(source, request.recovery_ids_size());
  request.set_shard(to_number(source));
  proto::Record record;
  *record.mutable_fence_shard() = std::move(request);
  proposer_.propose(std::move(record));
  return true;
}

void FenceResponder::handle_applied() {
  std::erase_if(waiting_requests_, [&](const auto& entry) {
    const auto& [source, waiting] = entry;
    if (find_unsaved_id(source, waiting.request)) return false;
    send_dependencies(waiting.connection, source);
    return true;
  });
}

std::optional<std::uint64_t> FenceResponder::find_unsaved_id(
    ShardId source, const proto::FenceShard& request) const {
  const auto& saved_ids = authority_.get_metadata().transfers.get_sequences(source).recovery_ids();
  for (const std::uint64_t id : request.recovery_ids()) {
    if (std::ranges::count(saved_ids, id) == 0) return id;
  }
  return std::nullopt;
}

void FenceResponder::send_dependencies(ConnectionId connection, ShardId source) {
  proto::ShardMessage answer;
  *answer.mutable_dependencies() = describe_dependencies(authority_.get_metadata(), source);
  links_.send_answer(connection, source, std::move(answer));
}

}  // namespace nimbara::shard
