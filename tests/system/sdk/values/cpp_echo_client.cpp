// Usage: cpp_echo_client GATEWAY TOKEN COUNT. Calls the action `echo` with each previous result.
#include <iostream>

#include "socket_client.h"

namespace nimbara {
namespace {

class EchoClient : private ClientObserver {
 public:
  EchoClient(ClientOptions options, int action_count)
      : action_count_(action_count), socket_(std::move(options), *this) {}

  // Returns the number of actions that have succeeded.
  int run_session() {
    socket_.run();
    return result_count_;
  }

 private:
  void handle_connection_event(const ConnectionEvent& event) override {
    if (event.type == ConnectionEvent::Type::logged_in) send_value("");
  }

  void handle_result(const proto::ActionResult& result) override {
    if (result.code() == proto::RESULT_OK && ++result_count_ < action_count_)
      return send_value(result.detail());
    socket_.get_client().logout();
  }

  void send_value(const std::string& bytes) {
    proto::Action action;
    action.mutable_script()->set_name("echo");
    action.mutable_script()->mutable_arguments()->ParseFromString(bytes);
    socket_.get_client().send_action(action);
  }

  int action_count_;
  int result_count_ = 0;
  SocketClient socket_;
};

}  // namespace
}  // namespace nimbara

int main(int argument_count, char** arguments) try {
  if (argument_count != 4) throw std::invalid_argument("expected GATEWAY TOKEN COUNT");
  nimbara::EchoClient client({.gateway_addresses = {arguments[1]}, .token = arguments[2]},
                             std::stoi(arguments[3]));
  std::cout << client.run_session() << " results\n";
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
