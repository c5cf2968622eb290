#include "log/control/edit_continuer.h"

#include <spdlog/spdlog.h>

#include "assets/asset.h"
#include "protocol/codec/districts.h"

namespace nimbara::shard {
namespace {

constexpr Duration author_timeout = 2s;
constexpr Duration change_interval = 200ms;  // Lets other records pass in between.

}  // namespace

Instant EditContinuer::poll(Instant now) {
  const ShardMetadata& metadata = authority_.get_metadata();
  const proto::WorldDefinition& current = *metadata.definition;
  if (ShardId{current.shard()} != directory_shard || current.pending_changes().empty()) {
    is_continuing_ = false;
    return Instant::max();
  }
  if (std::exchange(seen_version_, current.version()) != current.version())
    proposal_time_ = now + (is_continuing_ ? change_interval : author_timeout);
  if (now < proposal_time_) return proposal_time_;
  proposal_time_ = Instant::max();
  is_continuing_ = true;
  proto::Record record;
  proto::ChangeDefinition& change = *record.mutable_change_definition();
  try {
    if (!change.ParseFromString(
            assets::assemble_asset(current.pending_changes(0), metadata.asset_chunks)))
      throw std::runtime_error("it is not a ChangeDefinition");
  } catch (const std::runtime_error& error) {
    spdlog::error("the pending change of definition version {} is invalid: {}; run `nimbara apply`",
                  current.version(), error.what());
    return proposal_time_;
  }
  proto::WorldDefinition definition = current;
  definition.set_version(current.version() + 1);
  definition.set_content(change.definition().content());
  definition.mutable_pending_changes()->DeleteSubrange(0, 1);
  *change.mutable_definition() = std::move(definition);
  proposer_.propose(std::move(record));
  return proposal_time_;
}

}  // namespace nimbara::shard
