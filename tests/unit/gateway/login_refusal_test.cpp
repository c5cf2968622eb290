// The reason with which a gateway refuses a token.
#include "tests/unit/gateway/scripted_client.h"

namespace nimbara {
namespace {

using Close = proto::FromGateway::Close;
using testing::HasSubstr;

class LoginRefusalTest : public ScriptedClientFixture {
 protected:
  LoginRefusalTest() { cluster_.run_for(2s); }

  Close send_hello(const TokenClaims& claims, const std::string& token_secret = secret) {
    proto::ToGateway message = make_hello(claims.account);
    message.mutable_hello()->set_token(sign_token(claims, token_secret));
    return start_script({message.SerializeAsString()}).last_message.close();
  }

  SimulatedHost& gateway_ = add_gateway();
  WallTime expiry_time_ = gateway_.get_wall_time() + 1h;
};

TEST_F(LoginRefusalTest, WrongSignatureIsFinalOnlyWhileTheLogAnswers) {
  const TokenClaims claims{"ada", expiry_time_};
  EXPECT_EQ(send_hello(claims, "rotated secret").reason(), Close::REASON_TOKEN_REJECTED);

  log_host_.pause();
  cluster_.run_for(2s);
  EXPECT_EQ(send_hello(claims, "rotated secret").reason(), Close::REASON_UNAVAILABLE);
  EXPECT_THAT(send_hello(claims, "rotated secret").detail(), HasSubstr("can't reach the log"));
  EXPECT_EQ(send_hello({"ada", expiry_time_ - 2h}).reason(), Close::REASON_TOKEN_REJECTED);

  log_host_.resume();
  cluster_.run_for(3s);
  EXPECT_EQ(send_hello(claims, "rotated secret").reason(), Close::REASON_TOKEN_REJECTED);
}

TEST_F(LoginRefusalTest, ConsoleAccountNeedsTheServiceClaim) {
  for (const bool is_privileged : {false, true}) {
    const Close close = send_hello({"console:ada", expiry_time_, is_privileged});
    EXPECT_EQ(close.reason(), Close::REASON_TOKEN_REJECTED);
    EXPECT_THAT(close.detail(), HasSubstr("prefix 'console:'"));
  }
  get_log().add_account("console:ada", make_pose(0, 0));
  send_hello({.account = "console:ada", .expiry_time = expiry_time_, .is_service = true});
  cluster_.run_for(1s);
  EXPECT_TRUE(std::ranges::any_of(get_log().received_inputs, &proto::Input::has_login));
}

}  // namespace
}  // namespace nimbara
