#include "net/tls_session.h"

#include <gtest/gtest.h>

#include <boost/beast/core/buffers_to_string.hpp>

#include "tests/support/server_certificate.h"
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

// OpenSSL answers each attempt with an alert, which a client that never reads would accumulate.
TEST(TlsSessionTest, RenegotiationAttemptIsAFailure) {
  const TemporaryDirectory directory;
  const auto server_context = make_server_context(make_server_certificate(directory.get_path()));
  TlsSession server(*server_context, nullptr, /*max_byte_count_per_key=*/1'000);
  const OpenSslPointer<SSL_CTX> client_context(SSL_CTX_new(TLS_client_method()));
  SSL_CTX_set_max_proto_version(client_context.get(), TLS1_2_VERSION);
  const OpenSslPointer<SSL> client(SSL_new(client_context.get()));
  SSL_set_bio(client.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  SSL_set_connect_state(client.get());
  const auto exchange_flights = [&] {
    const std::string reply = boost::beast::buffers_to_string(server.get_output().data());
    server.get_output().clear();
    BIO_write(SSL_get_rbio(client.get()), reply.data(), static_cast<int>(reply.size()));
    SSL_do_handshake(client.get());
    std::string records(BIO_ctrl_pending(SSL_get_wbio(client.get())), '\0');
    BIO_read(SSL_get_wbio(client.get()), records.data(), static_cast<int>(records.size()));
    boost::beast::flat_buffer plaintext;
    return server.decrypt(records, plaintext);
  };
  for (int round = 0; round < 3; ++round) ASSERT_EQ(exchange_flights(), "");
  ASSERT_TRUE(server.is_established());

  ASSERT_EQ(SSL_renegotiate(client.get()), 1);
  EXPECT_EQ(exchange_flights(), "TLS: the peer attempted a renegotiation");
}

}  // namespace
}  // namespace nimbara::net
