#pragma once

#include <string_view>

#include "core/process.h"
#include "protocol/peer.pb.h"

namespace nimbara::shard {

// A ToReplica that the role of its sender may send.
struct Request {
  ConnectionId connection{};
  Role role = Role::player;
  proto::ToReplica& message;  // The handler may move from its contents.
  std::string_view bytes;     // Its encoding.
};

}  // namespace nimbara::shard
