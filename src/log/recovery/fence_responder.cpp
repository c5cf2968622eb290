#include "log/recovery/fence_responder.h"

#include <algorithm>

#include "authority/state/cut_verification.h"

namespace nimbara::shard {

bool FenceResponder::handle_request(ConnectionId connection, ShardId source,
                                    proto::FenceShard request) {
  const ShardMetadata& metadata = authority_.get_metadata();
  const auto& saved_ids = metadata.transfers.get_sequences(source).recovery_ids();
  const auto unsaved_id = std::ranges::find_if(request.recovery_ids(), [&](std::uint64_t id) {
    return std::ranges::count(saved_ids, id) == 0;
  });
  if (unsaved_id == request.recovery_ids().end()) {
    proto::ShardMessage answer;
    *answer.mutable_dependencies() = describe_dependencies(metadata, source);
    links_.send_answer(connection, source, std::move(answer));
    return false;
  }
  if (!proposed_recoveries_.emplace(source, *unsaved_id).second) return false;
  links_.fence_shard(source, request.recovery_ids_size());
  request.set_shard(to_number(source));
  proto::Record record;
  *record.mutable_fence_shard() = std::move(request);
  proposer_.propose(std::move(record));
  return true;
}

}  // namespace nimbara::shard
