#include "net/tls_session.h"

#include <gtest/gtest.h>

#include <boost/beast/core/buffers_to_string.hpp>

#include "tests/support/temporary_directory.h"

namespace nimbara::net {
namespace {

// Moves the sender's records to the receiver, and returns their plaintext.
std::string transfer_records(TlsSession& sender, TlsSession& receiver) {
  const std::string records = boost::beast::buffers_to_string(sender.get_output().data());
  sender.get_output().clear();
  boost::beast::flat_buffer plaintext;
  EXPECT_EQ(receiver.decrypt(records, plaintext), "");
  return boost::beast::buffers_to_string(plaintext.data());
}

TEST(TlsSessionTest, BothDirectionsContinueAfterKeyUpdate) {
  const TemporaryDirectory directory;
  generate_credentials(directory.get_path());
  const auto context = make_tls_context(
      load_credentials(get_role_directory(directory.get_path(), Role::replica), Role::replica));
  const Address address;
  TlsSession client(*context, &address, /*max_byte_count_per_key=*/3);
  TlsSession server(*context, nullptr, /*max_byte_count_per_key=*/3);
  for (int round = 0; round < 2; ++round) {
    transfer_records(server, client);
    transfer_records(client, server);
  }
  ASSERT_TRUE(client.is_established() && server.is_established());

  ASSERT_TRUE(client.encrypt("old"));
  const std::size_t record_byte_count = client.get_output_byte_count();
  ASSERT_TRUE(client.encrypt("new"));
  EXPECT_GT(client.get_output_byte_count(), 2 * record_byte_count) << "no KeyUpdate record";
  EXPECT_EQ(transfer_records(client, server), "oldnew");
  ASSERT_TRUE(server.encrypt("reply"));
  EXPECT_EQ(transfer_records(server, client), "reply");
}

}  // namespace
}  // namespace nimbara::net
