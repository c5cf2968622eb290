// The script handlers whose batches the log has rejected. Only a defect of the engine causes that,
// but the handler's cause is still saved, so it would close the session of each next owner too.
#pragma once

#include <set>

#include "authority/apply/authority.h"
#include "protocol/peer.pb.h"

namespace nimbara::shard {

// Lives for one leadership. After a leader change such a handler closes one more session.
class HandlerQuarantine {
 public:
  // Returns whether a handler was added. `definition_version` is the current one.
  bool handle_applied(const proto::Record& record, const ApplyResult& result,
                      std::uint64_t definition_version);
  [[nodiscard]] const proto::Quarantine& get_message() const { return message_; }

 private:
  bool add_handler(const std::string& handler, const std::string& rejection_detail);

  proto::Quarantine message_;
  // Those in the latest rejected batch whose rejection named no handler.
  std::set<std::string> suspected_handlers_;
};

}  // namespace nimbara::shard
