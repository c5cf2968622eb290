// After a pause, a replica's accept queue has hundreds of abandoned dials. Their TLS handshakes
// would cost seconds of CPU time before it serves anyone.
#include <gtest/gtest.h>
#include <openssl/ssl.h>
#include <poll.h>

#include "net/address.h"
#include "net/listener.h"
#include "tests/support/temporary_directory.h"
#include "tests/unit/net/scripted_process.h"

namespace nimbara::net {
namespace {

std::string make_client_hello() {
  const std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context(SSL_CTX_new(TLS_client_method()),
                                                                  SSL_CTX_free);
  const std::unique_ptr<SSL, decltype(&SSL_free)> session(SSL_new(context.get()), SSL_free);
  SSL_set_bio(session.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  SSL_connect(session.get());
  char* bytes = nullptr;
  const long byte_count = BIO_get_mem_data(SSL_get_wbio(session.get()), &bytes);
  return {bytes, static_cast<std::size_t>(byte_count)};
}

// Queues a dial with a ClientHello before the server's loop runs. Returns the size of the server's
// first answer, which is 0 if it only closes the connection.
std::size_t count_answer_bytes(bool is_dial_abandoned) {
  const TemporaryDirectory directory;
  generate_credentials(directory.get_path() / "credentials");
  const auto role_directory =
      get_role_directory(directory.get_path() / "credentials", Role::replica);
  EventLoop loop;
  ScriptedProcess server(loop, {.credentials = load_credentials(role_directory, Role::replica),
                                .listen_address = ":0"});
  asio::io_context context;
  Socket client(context.get_executor());
  client.connect(
      {asio::ip::address_v4::loopback(), parse_address(server.host.get_listen_address()).port});
  client.send(asio::buffer(make_client_hello()));
  if (is_dial_abandoned) client.shutdown(Socket::shutdown_send);

  server.poll_callback = [&] {
    pollfd request{.fd = client.native_handle(), .events = POLLIN};
    if (::poll(&request, 1, 0) > 0) loop.stop();
    return server.host.get_time() + 1ms;
  };
  loop.run();

  std::array<char, 4096> answer{};
  boost::system::error_code error;  // The close of a socket with unread bytes is a reset.
  return client.receive(asio::buffer(answer), 0, error);
}

TEST(AbandonedDialTest, GetsNoHandshake) {
  ASSERT_GT(count_answer_bytes(/*is_dial_abandoned=*/false), 100U);
  EXPECT_EQ(count_answer_bytes(/*is_dial_abandoned=*/true), 0U);
}

}  // namespace
}  // namespace nimbara::net
