#include "operations/login/sealer.h"

#include <gtest/gtest.h>

#include "auth/base64url.h"

namespace nimbara::login {
namespace {

constexpr WallTime seal_expiry_time{1'000s};

TEST(SealerTest, OpensOnlyWithItsSecretAndPurposeBeforeTheExpiry) {
  const nlohmann::json value{{"name", "zoë"}};
  const std::string text = Sealer("secret").seal_value("credential", value, seal_expiry_time);
  const Sealer sealer("secret");
  EXPECT_EQ(sealer.open_value("credential", text, seal_expiry_time - 1s).value_or(0), value);
  EXPECT_FALSE(sealer.open_value("credential", text, seal_expiry_time));
  EXPECT_FALSE(sealer.open_value("attempt", text, {}));
  EXPECT_FALSE(Sealer("other secret").open_value("credential", text, {}));
  EXPECT_EQ(decode_base64url(text).find("name"), std::string::npos);
  EXPECT_NE(sealer.seal_value("credential", value, seal_expiry_time), text);
}

TEST(SealerTest, RefusesEveryChangedByteAndEveryPrefix) {
  const Sealer sealer("secret");
  const std::string bytes = decode_base64url(sealer.seal_value("a", "value", seal_expiry_time));
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    std::string changed = bytes;
    changed[index] ^= 1;
    EXPECT_FALSE(sealer.open_value("a", encode_base64url(changed), {})) << index;
    EXPECT_FALSE(sealer.open_value("a", encode_base64url(bytes.substr(0, index)), {})) << index;
  }
}

}  // namespace
}  // namespace nimbara::login
