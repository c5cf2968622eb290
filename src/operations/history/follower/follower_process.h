// A Process that follows the city's logs.
#pragma once

#include "operations/history/follower/city_follower.h"

namespace nimbara::history {

class FollowerProcess : public Process {
 public:
  void handle_connect(ConnectionId connection, const PeerIdentity& peer) override {
    get_follower().handle_connect(connection, peer);
  }
  void handle_message(ConnectionId connection, std::string_view bytes) override {
    get_follower().handle_message(connection, bytes);
  }
  void handle_disconnect(ConnectionId connection) override {
    get_follower().handle_disconnect(connection);
  }

 protected:
  [[nodiscard]] virtual CityFollower& get_follower() = 0;
};

}  // namespace nimbara::history
