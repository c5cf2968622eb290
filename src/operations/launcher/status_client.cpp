#include "operations/launcher/status_client.h"

#include <future>
#include <thread>

#include "log_client/log_link.h"
#include "net/event_loop.h"

namespace nimbara {
namespace {

struct Query {
  proto::ToReplica request;
  std::optional<proto::FromReplica::TypeCase> reply_type;
  std::promise<proto::FromReplica> answer;
  std::promise<void> acknowledgement;  // By the node, of a forwarded DrainNode.
  bool is_sent = false;
};

// Has at most one request in flight, so that a paused leader accumulates none.
class StatusProcess final : public Process {
 public:
  StatusProcess(Environment& environment, const std::vector<std::string>& replica_addresses,
                std::optional<ShardId> expected_shard)
      : link_(environment, replica_addresses, expected_shard) {}

  void replace_query(std::shared_ptr<Query> query) { query_ = std::move(query); }

  void handle_connect(ConnectionId connection, const PeerIdentity& peer) override {
    link_.handle_connect(connection, peer);
  }

  void handle_message(ConnectionId connection, std::string_view bytes) override {
    auto message = link_.handle_message(connection, bytes);
    if (link_.take_leader_change()) {
      is_awaiting_answer_ = false;
      if (query_) query_->is_sent = false;
      forwarded_drain_.reset();
    }
    if (!message) return;
    if (forwarded_drain_ && message->has_drain_node()) {
      return std::exchange(forwarded_drain_, nullptr)->acknowledgement.set_value();
    }
    if (query_ && query_->reply_type && query_->reply_type != message->type_case()) return;
    is_awaiting_answer_ = false;
    if (query_ && query_->is_sent) {
      const proto::DrainNode& drain = message->drain_node();
      if (!drain.node_name().empty() && drain.refusal().empty()) forwarded_drain_ = query_;
      std::exchange(query_, nullptr)->answer.set_value(std::move(*message));
    }
  }

  void handle_disconnect(ConnectionId connection) override { link_.handle_disconnect(connection); }

  Instant poll() override {
    if (query_ && !is_awaiting_answer_ && link_.has_leader()) {
      link_.send(query_->request);
      query_->is_sent = is_awaiting_answer_ = true;
    }
    return link_.poll();
  }

  void request_shutdown() override { is_finished_ = true; }
  [[nodiscard]] bool is_finished() const override { return is_finished_; }

 private:
  LogLink link_;
  std::shared_ptr<Query> query_;
  std::shared_ptr<Query> forwarded_drain_;  // The leader repeats its reply as the acknowledgement.
  bool is_awaiting_answer_ = false;
  bool is_finished_ = false;
};

}  // namespace

struct StatusClient::State {
  State(const std::vector<std::string>& replica_addresses, const net::Credentials& credentials,
        std::optional<ShardId> expected_shard,
        const std::map<std::string, std::string>& dial_overrides)
      : host(loop.add_host({.credentials = credentials, .dial_overrides = dial_overrides})),
        process(host, replica_addresses, expected_shard) {
    host.start(process);
    thread = std::jthread([this] { loop.run(); });
  }

  net::EventLoop loop;
  net::Host& host;
  StatusProcess process;
  std::shared_ptr<Query> last_query;  // Only the caller's thread uses this pointer.
  std::jthread thread;
};

StatusClient::StatusClient(const std::vector<std::string>& replica_addresses,
                           const net::Credentials& credentials,
                           std::optional<ShardId> expected_shard,
                           const std::map<std::string, std::string>& dial_overrides)
    : state_(std::make_unique<State>(replica_addresses, credentials, expected_shard,
                                     dial_overrides)) {}

StatusClient::~StatusClient() { state_->loop.request_shutdown(); }

std::optional<proto::FromReplica> StatusClient::send_request(
    proto::ToReplica request, Duration timeout,
    std::optional<proto::FromReplica::TypeCase> reply_type) {
  const auto query =
      std::make_shared<Query>(Query{.request = std::move(request), .reply_type = reply_type});
  state_->last_query = query;
  std::future<proto::FromReplica> answer = query->answer.get_future();
  state_->loop.post([state = state_.get(), query] {
    state->process.replace_query(query);
    state->host.request_poll();
  });
  if (answer.wait_for(timeout) != std::future_status::ready) return std::nullopt;
  return answer.get();
}

std::optional<proto::Status> StatusClient::fetch_status(const proto::StatusRequest& request,
                                                        Duration timeout) {
  proto::ToReplica message;
  *message.mutable_status_request() = request;
  auto answer = send_request(std::move(message), timeout);
  if (!answer) return std::nullopt;
  return std::move(*answer->mutable_status());
}

std::optional<proto::RemoveReplicaReply> StatusClient::remove_replica(const std::string& address,
                                                                      Duration timeout) {
  proto::ToReplica message;
  message.mutable_remove_replica()->set_address(address);
  const auto answer = send_request(std::move(message), timeout);
  if (!answer) return std::nullopt;
  return answer->remove_replica_reply();
}

std::optional<proto::ProposalReply> StatusClient::propose(proto::Record record, Duration timeout) {
  proto::ToReplica message;
  *message.mutable_proposal()->mutable_record() = std::move(record);
  const auto answer = send_request(std::move(message), timeout);
  if (!answer) return std::nullopt;
  return answer->proposal_reply();
}

std::optional<proto::DrainNode> StatusClient::drain_node(const std::string& node_name,
                                                         Duration timeout) {
  proto::ToReplica message;
  message.mutable_drain_node()->set_node_name(node_name);
  constexpr Duration retry_interval = 20ms;
  const auto is_named_session = [&](const proto::Status::Node& node) {
    return node.node_name() == node_name && !node.is_closed();
  };
  const Instant deadline = Instant::clock::now() + timeout;
  for (; Instant::clock::now() < deadline; std::this_thread::sleep_for(retry_interval)) {
    const auto answer = send_request(message, deadline - Instant::clock::now());
    if (!answer) break;
    if (!answer->drain_node().node_name().empty()) return answer->drain_node();
    const auto status = fetch_status({}, deadline - Instant::clock::now());
    if (status && std::ranges::none_of(status->nodes(), is_named_session))
      return answer->drain_node();
  }
  return std::nullopt;
}

bool StatusClient::wait_for_drain_start(Duration timeout) {
  return state_->last_query->acknowledgement.get_future().wait_for(timeout) ==
         std::future_status::ready;
}

std::optional<proto::Status> fetch_status(const std::vector<std::string>& replica_addresses,
                                          const net::Credentials& credentials,
                                          const proto::StatusRequest& request, Duration timeout) {
  return StatusClient(replica_addresses, credentials).fetch_status(request, timeout);
}

}  // namespace nimbara
