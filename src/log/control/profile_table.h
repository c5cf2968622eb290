// The latest HandlerProfiles of each open session.
#pragma once

#include <map>

#include "authority/apply/authority.h"
#include "protocol/peer.pb.h"

namespace nimbara::shard {

class ProfileTable {
 public:
  explicit ProfileTable(const Authority& authority) : authority_(authority) {}

  void handle_heartbeat(SessionId session, const proto::Heartbeat& heartbeat) {
    if (heartbeat.handler_profiles().empty()) return;
    if (!profiles_.contains(session)) {
      std::erase_if(profiles_, [&](const auto& entry) {
        return authority_.find_open_session(entry.first) == nullptr;
      });
    }
    for (const proto::HandlerProfile& profile : heartbeat.handler_profiles())
      profiles_[session][profile.handler()] = profile;
  }

  void describe_nodes(proto::Status& status) const {
    for (proto::Status::Node& node : *status.mutable_nodes()) {
      const auto entry = profiles_.find(SessionId{node.session()});
      if (entry == profiles_.end()) continue;
      for (const auto& [handler, profile] : entry->second) *node.add_handler_profiles() = profile;
    }
  }

 private:
  const Authority& authority_;
  std::map<SessionId, std::map<std::string, proto::HandlerProfile>> profiles_;
};

}  // namespace nimbara::shard
