// A peer that exceeds a limit of the shard service is refused, with the cause.
#include "core/limits.h"

#include "log/feed/feed.h"
#include "tests/unit/shard/shard_fixture.h"

namespace nimbara::shard {
namespace {

using ShardLimitsTest = ShardTest;

TEST_F(ShardLimitsTest, RefusesAnOversizedRequest) {
  service.handle_message(west, std::string(max_session_record_byte_count + 100, 'x'));
  expect_refusal(west, "the limit is");
}

TEST_F(ShardLimitsTest, RefusesAnOverlongNodeName) {
  send_text(west, fmt::format("attach {{ node_name: '{}' }}", std::string(257, 'n')));
  expect_refusal(west, "node_name has 257 bytes");
}

TEST_F(ShardLimitsTest, RefusesTooManyTopics) {
  proto::ToReplica message;
  for (std::uint64_t holder = 1; holder <= max_topic_count + 1; ++holder) {
    message.mutable_subscribe()->add_added()->set_holder(holder);
  }
  send_message(gateway, message);
  expect_refusal(gateway, "topics");
}

TEST_F(ShardLimitsTest, RefusesTooManyWaitingSubscriptions) {
  for (std::size_t count = 0; count <= max_waiting_subscribe_count; ++count) {
    send_text(gateway, "subscribe { minimum_index: 1000000 }");
  }
  expect_refusal(gateway, "subscriptions wait");
}

TEST_F(ShardLimitsTest, RefusesAPeerThatDoesNotRead) {
  environment.queued_byte_counts[west] = options.max_peer_queue_byte_count + 1;
  send_text(west, "heartbeat {}");
  expect_refusal(west, "bytes are queued");
}

}  // namespace
}  // namespace nimbara::shard
