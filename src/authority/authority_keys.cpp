// Key claims, which the directory on shard 0 decides exactly once. docs/districts.md has the
// protocol.
#include "authority/authority.h"
#include "protocol/districts.h"

namespace nimbara {

void Authority::commit_key_claims(const StoreEditor& editor, ApplyResult& result) {
  for (const proto::ClaimKey& granted : editor.get_granted_keys()) {
    index_key(granted.key(), ObjectId{granted.object()});
  }
  for (const proto::KeyClaimNotice& notice : editor.get_claim_notices()) {
    if (metadata_.definition->districts().empty() || has_key_directory()) {
      apply_claim_notice(notice);
      continue;
    }
    proto::ForwardedMessage forwarded;
    *forwarded.mutable_key_claim() = notice;
    append_to_outbox(directory_shard, std::move(forwarded), result);
  }
}

// The two notices of a claim may come from different shards. If the deletion's arrives first, the
// claim is never granted.
void Authority::apply_claim_notice(const proto::KeyClaimNotice& notice) {
  std::set<std::uint64_t>& open_claims = metadata_.transfers.open_key_claims;
  const ObjectId id{notice.object()};
  if (notice.releases_key()) release_key(id);
  if (open_claims.erase(notice.claim()) > 0) return;
  open_claims.insert(notice.claim());
  if (notice.key().empty() || key_owners_.contains(notice.key()) || keys_.contains(id)) return;
  index_key(notice.key(), id);
  metadata_.transfers.remote_keys.put(id, notice.key());
}

}  // namespace nimbara
