#include "net/handshake_pool.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <sched.h>

#include <boost/asio/executor_work_guard.hpp>
#include <future>
#include <latch>

#include "net/connection.h"
#include "net/listener.h"
#include "net/openssl.h"
#include "net/socket_poller.h"
#include "tests/support/server_certificate.h"
#include "tests/support/temporary_directory.h"

namespace nimbara::net {
namespace {

using testing::ElementsAre;

class HandshakePoolTest : public testing::Test {
 protected:
  void run_until(const std::function<bool()>& predicate) {
    while (!predicate()) ASSERT_GT(context_.run_one_for(30s), 0);
  }

  asio::io_context context_;
  asio::executor_work_guard<Executor> work_guard_{context_.get_executor()};
  SocketPoller poller_{context_.get_executor(), {}};
  HandshakePool pool_{context_.get_executor(), 1};
};

// Expected to fail: a known issue of README.md. The scheduler's weights decide the ratio, so it
// depends neither on the CPU's speed nor on other load.
TEST_F(HandshakePoolTest, KnownDefectHandshakesTakeCpuTimeFromASaturatedLoop) {
  const auto get_thread_time = [] {
    timespec time{};
    ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return std::chrono::seconds{time.tv_sec} + std::chrono::nanoseconds{time.tv_nsec};
  };
  constexpr auto loop_time = 400ms;
  std::atomic<bool> is_loop_busy = true;
  std::promise<std::chrono::nanoseconds> handshake_time;
  std::jthread([&] {
    cpu_set_t cpus{};
    CPU_SET(::sched_getcpu(), &cpus);
    EXPECT_EQ(::sched_setaffinity(0, sizeof(cpus), &cpus), 0);  // The pool's thread inherits it.
    const auto compute_handshakes = [&] {
      while (is_loop_busy) {
      }
      handshake_time.set_value(get_thread_time());
    };
    pool_.submit_step({compute_handshakes, [] {}}, /*is_continuation=*/false);
    while (get_thread_time() < loop_time) {
    }
    is_loop_busy = false;
  }).join();
  const std::chrono::nanoseconds lost_time = handshake_time.get_future().get();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(lost_time, loop_time / 20), "lost_time");
}

TEST_F(HandshakePoolTest, RunsContinuationsThenNewestStepsAndSkipsCancelledOnes) {
  std::latch has_started(1);
  std::latch may_finish(1);
  std::vector<std::string> completed_names;
  const auto submit_step = [&](
                               const std::string& name, bool is_continuation,
                               std::function<void()> work = [] {}) {
    return pool_.submit_step({std::move(work), [&, name] { completed_names.push_back(name); }},
                             is_continuation);
  };
  const auto running_id = submit_step("running", false, [&] {
    has_started.count_down();
    may_finish.wait();
  });
  has_started.wait();
  pool_.cancel_step(running_id);
  submit_step("oldest", false);
  submit_step("continuation", true);
  pool_.cancel_step(submit_step("cancelled", false));
  submit_step("newest", false);
  may_finish.count_down();
  run_until([&] { return completed_names.size() == 4; });
  EXPECT_THAT(completed_names, ElementsAre("running", "continuation", "newest", "oldest"));
}

// Accepted connections use pool_, and a handshake of theirs can be blocked inside OpenSSL.
class BlockedHandshakeTest : public HandshakePoolTest, private ConnectionObserver {
 protected:
  BlockedHandshakeTest() {
    SSL_CTX_set_client_hello_cb(server_context_.get(), handle_client_hello, this);
    listener_.start([this](Socket socket) {
      servers_.emplace_back(make_connection(pool_, server_context_.get()))
          ->accept(std::move(socket));
    });
  }

  void dial_server() {
    clients_.emplace_back(make_connection(inline_pool_, client_context_.get()))
        ->dial(listener_.get_address());
  }

  void start_blocked_handshake() {
    is_blocking_enabled_ = true;
    dial_server();
    run_until([this] { return has_blocked_; });
  }

  void resume_handshake() {
    is_blocking_enabled_ = false;
    resumption_.set_value();
  }

  std::vector<std::shared_ptr<Connection>> clients_;
  std::vector<std::shared_ptr<Connection>> servers_;
  std::size_t established_count_ = 0;
  std::size_t failure_count_ = 0;
  std::vector<std::string> messages_;

 private:
  static int handle_client_hello(SSL* /*session*/, int* /*alert*/, void* argument) {
    auto& test = *static_cast<BlockedHandshakeTest*>(argument);
    if (test.is_blocking_enabled_) {
      asio::post(test.context_, [&test] { test.has_blocked_ = true; });
      EXPECT_EQ(test.resumption_.get_future().wait_for(10s), std::future_status::ready)
          << "the handshake blocked the loop";
    }
    return SSL_CLIENT_HELLO_SUCCESS;
  }

  std::shared_ptr<Connection> make_connection(HandshakePool& pool, SSL_CTX* tls_context) {
    return make_player_connection({context_.get_executor(), {}, this, 60s, &open_connection_count_},
                                  poller_, pool,
                                  tls_context == nullptr ? nullptr : share_context(*tls_context));
  }

  void handle_established(ConnectionId /*id*/, const PeerIdentity& /*peer*/) override {
    ++established_count_;
  }
  void handle_message(ConnectionId /*id*/, Role /*peer_role*/, std::string_view message) override {
    messages_.emplace_back(message);
  }
  void handle_failure(ConnectionId /*id*/, const std::string& /*cause*/,
                      bool /*is_protocol_error*/) override {
    ++failure_count_;
  }

  TemporaryDirectory directory_;
  ServerCertificate certificate_ = make_server_certificate(directory_.get_path());
  OpenSslPointer<SSL_CTX> server_context_ = make_server_context(certificate_);
  OpenSslPointer<SSL_CTX> client_context_ = make_client_context(certificate_.chain_file);
  HandshakePool inline_pool_{context_.get_executor(), 0};
  Listener listener_{context_.get_executor(), parse_address("wss://:0")};
  std::size_t open_connection_count_ = 0;
  std::atomic<bool> is_blocking_enabled_ = false;
  bool has_blocked_ = false;
  std::promise<void> resumption_;
};

TEST_F(BlockedHandshakeTest, DoesNotDelayEstablishedLink) {
  dial_server();
  run_until([&] { return established_count_ == 2; });
  start_blocked_handshake();
  servers_[0]->enqueue("frame");
  servers_[0]->flush();
  run_until([&] { return !messages_.empty(); });
  EXPECT_THAT(messages_, ElementsAre("frame"));
  EXPECT_EQ(established_count_, 2);
  resume_handshake();
  run_until([&] { return established_count_ == 4; });
}

TEST_F(BlockedHandshakeTest, FreesConnectionThatClosesDuringItsStep) {
  start_blocked_handshake();
  const std::weak_ptr<Connection> server = servers_[0];
  servers_[0]->close();
  servers_.clear();
  run_until([&] { return failure_count_ == 1; });
  EXPECT_FALSE(server.expired());
  resume_handshake();
  run_until([&] { return server.expired(); });
  EXPECT_EQ(established_count_, 0);
}

}  // namespace
}  // namespace nimbara::net
