#include <gmock/gmock.h>

#include <array>
#include <memory>

#include "sdk/c/nimbara.h"

namespace {

using testing::HasSubstr;

TEST(CInterfaceTest, ReportsBadArgumentsWithoutThrowing) {
  const std::array<const char*, 2> gateways{"ws://no-port", nullptr};
  EXPECT_EQ(nimbara_create_client(gateways.data(), 0, "token"), nullptr);
  EXPECT_THAT(nimbara_get_last_error(), HasSubstr("empty"));
  EXPECT_EQ(nimbara_create_client(gateways.data(), 2, "token"), nullptr);
  EXPECT_THAT(nimbara_get_last_error(), HasSubstr("a gateway is NULL"));
  EXPECT_EQ(nimbara_create_client(gateways.data(), 1, nullptr), nullptr);
  EXPECT_THAT(nimbara_get_last_error(), HasSubstr("token is NULL"));
  EXPECT_EQ(nimbara_poll(nullptr), nullptr);
  EXPECT_THAT(nimbara_get_last_error(), HasSubstr("client is NULL"));
  nimbara_destroy_client(nullptr);
}

// The client dials at its first poll, so this address is never contacted.
TEST(CInterfaceTest, RefusesInputsBeforeTheLogin) {
  const char* gateway = "ws://gateway.invalid:1";
  const std::unique_ptr<nimbara_client, void (*)(nimbara_client*)> client(
      nimbara_create_client(&gateway, 1, "token"), nimbara_destroy_client);
  ASSERT_NE(client, nullptr) << nimbara_get_last_error();
  const nimbara_ray ray{};
  EXPECT_EQ(nimbara_shoot(client.get(), 1, &ray), 0U);
  EXPECT_THAT(nimbara_get_last_error(), HasSubstr("has no length"));
  EXPECT_EQ(nimbara_send_jump(client.get()), 0U);
  EXPECT_EQ(nimbara_send_move(client.get(), 1, 0, 0, 0), 0U);
  EXPECT_EQ(nimbara_send_action(client.get(), "{}"), 0U);
  EXPECT_EQ(nimbara_inspect(client.get(), 1), 0);
  EXPECT_THAT(nimbara_get_last_error(), HasSubstr("not logged in"));
  EXPECT_EQ(nimbara_start_voice(client.get(), &gateway, 1), 0);
  EXPECT_THAT(nimbara_get_last_error(), HasSubstr("not logged in"));
  EXPECT_EQ(nimbara_get_voice_update(client.get()), nullptr);
  EXPECT_THAT(nimbara_get_last_error(), HasSubstr("nimbara_start_voice has not been called"));
}

}  // namespace
