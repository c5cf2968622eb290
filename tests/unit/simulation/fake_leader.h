// The leader's side of peer.proto around a real Authority, with a map that the test sets.
#pragma once

#include <deque>
#include <map>

#include "authority/apply/authority.h"
#include "core/process.h"
#include "protocol/index.pb.h"
#include "protocol/peer.pb.h"
#include "tests/support/empty_authority.h"

namespace nimbara::simulation {

class FakeLeader final : public Process {
 public:
  struct SavedRecord {
    Instant time;
    proto::SessionRecord record;
  };

  FakeLeader(Environment& environment, const proto::CreateWorld& world);

  void handle_connect(ConnectionId connection, const PeerIdentity& peer) override;
  void handle_message(ConnectionId connection, std::string_view bytes) override;
  void handle_disconnect(ConnectionId connection) override;
  [[nodiscard]] Instant poll() override;
  void request_shutdown() override {}
  [[nodiscard]] bool is_finished() const override { return false; }

  void propose(proto::Record record);
  void send_to_session(SessionId session, const proto::FromReplica& message);
  // Answers an element of index_requests with an empty page.
  void answer_index_request(SessionId session, std::uint64_t request_number);
  void route_input(const proto::Input& input);
  // Starts a new term that has lost the uncommitted records, with the world clock set back.
  void change_term(Duration clock_regression);

  [[nodiscard]] const Authority& get_authority() const { return authority_; }
  [[nodiscard]] const std::vector<SavedRecord>& get_saved_records() const { return saved_records_; }
  [[nodiscard]] const std::vector<std::string>& get_rejections() const { return rejections_; }
  [[nodiscard]] const std::map<SessionId, proto::Heartbeat>& get_heartbeats() const {
    return heartbeats_;
  }
  [[nodiscard]] Duration get_max_heartbeat_gap() const { return max_heartbeat_gap_; }

  Duration commit_delay = 2ms;
  bool withholds_target_replies = false;
  std::vector<proto::FromReplica> withheld_target_replies;
  std::size_t target_request_count = 0;
  std::vector<proto::IndexRequest> index_requests;  // It answers none by itself.

 private:
  struct Peer {
    SessionId session{};
    std::uint64_t nonce = 0;
    std::uint64_t feed_request = 0;
    Instant last_heartbeat_time = Instant::max();
  };

  [[nodiscard]] std::int64_t get_world_time_us() const;
  void send_leader_status(ConnectionId connection);
  void handle_attach(Peer& peer, const proto::Attach& attach);
  void handle_heartbeat(Peer& peer, const proto::Heartbeat& heartbeat);
  void handle_target_request(SessionId session, const proto::TargetRequest& request);
  void send_attached(SessionId session, LogIndex last_grant_index);
  void send_grants(std::span<const ObjectId> root_ids, std::uint64_t covered_slot);
  void send_session_closed(SessionId session, bool is_drained = false);
  void deliver_message(const proto::Message& message);
  void send_doors(ConnectionId connection, const Peer& peer);
  void apply_record(const proto::Record& record);
  void publish_result(const proto::Record& record, const ApplyResult& result);
  // Returns whether the root has an owner; if not, proposes to wake it.
  bool ensure_awake(const Object& root);

  Environment& environment_;
  Authority authority_ = make_empty_authority();
  Instant world_origin_;
  std::uint64_t term_ = 1;
  std::map<ConnectionId, Peer> peers_;
  std::deque<std::pair<Instant, proto::Record>> proposals_;       // With the time of the proposal.
  std::deque<std::pair<Instant, proto::Input>> returned_inputs_;  // They follow earlier proposals.
  std::vector<SavedRecord> saved_records_;
  std::vector<std::string> rejections_;
  std::map<SessionId, proto::Heartbeat> heartbeats_;
  Duration max_heartbeat_gap_{};
};

}  // namespace nimbara::simulation
