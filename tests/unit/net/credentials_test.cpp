#include "net/credentials.h"

#include <fstream>
#include <set>

#include "tests/support/error_matchers.h"
#include "tests/support/temporary_directory.h"

namespace nimbara::net {
namespace {

namespace fs = std::filesystem;

class CredentialsTest : public testing::Test {
 protected:
  CredentialsTest() { generate_credentials(directory_.get_path()); }

  [[nodiscard]] fs::path get_directory(Role role) const {
    return get_role_directory(directory_.get_path(), role);
  }
  [[nodiscard]] Credentials load_role(Role role) const {
    return load_credentials(get_directory(role), role);
  }

  TemporaryDirectory directory_;
};

TEST_F(CredentialsTest, SimulationDirectoryHoldsOnlyItsOwnSecret) {
  std::set<std::string> names;
  for (const auto& entry : fs::directory_iterator(get_directory(Role::simulation))) {
    names.insert(entry.path().filename());
  }
  EXPECT_THAT(names, testing::ElementsAre("authority.crt", "certificate.crt", "private.key"));
  EXPECT_NE(load_role(Role::simulation).private_key, load_role(Role::replica).private_key);
}

TEST_F(CredentialsTest, GatewayAndAdministratorShareTheTokenSecret) {
  EXPECT_EQ(load_role(Role::gateway).token_secret.size(), 64U);
  EXPECT_EQ(load_role(Role::gateway).token_secret, load_role(Role::administrator).token_secret);
}

TEST_F(CredentialsTest, OnlyTheOwnerCanReadSecrets) {
  for (const char* name : {"private.key", "token_secret"}) {
    EXPECT_EQ(fs::status(get_directory(Role::gateway) / name).permissions(),
              fs::perms::owner_read | fs::perms::owner_write);
  }
}

TEST_F(CredentialsTest, RefusesToReplaceAnAuthority) {
  const std::string authority = load_role(Role::replica).authority_certificate;
  EXPECT_THAT([&] { generate_credentials(directory_.get_path()); },
              throws_error_containing("File exists"));
  EXPECT_EQ(load_role(Role::replica).authority_certificate, authority);
}

TEST_F(CredentialsTest, NamesTheWrongRole) {
  EXPECT_THAT([&] { return load_credentials(get_directory(Role::simulation), Role::replica); },
              throws_error_containing("for role simulation, expected replica"));
}

TEST_F(CredentialsTest, NamesAKeyOfAnotherCertificate) {
  fs::copy_file(get_directory(Role::gateway) / "private.key",
                get_directory(Role::replica) / "private.key", fs::copy_options::overwrite_existing);
  EXPECT_THAT([&] { return load_role(Role::replica); }, throws_error_containing("private key"));
}

TEST_F(CredentialsTest, IgnoresAByteOrderMarkInTheTokenSecret) {
  Credentials credentials = load_role(Role::gateway);
  const std::string expected_secret = credentials.token_secret;
  credentials.token_secret.insert(0, "\xEF\xBB\xBF");
  std::ofstream(get_directory(Role::gateway) / "token_secret")
      << credentials.token_secret << "\r\n";

  EXPECT_EQ(load_role(Role::gateway).token_secret, expected_secret);
  EXPECT_EQ(issue_credentials(directory_.get_path(), Role::gateway, "edge").token_secret,
            expected_secret);
  EXPECT_EQ(check_credentials(credentials, Role::gateway).token_secret, expected_secret);
}

TEST_F(CredentialsTest, FileAndJoinTokenAgreeOnASecretWithTwoByteOrderMarks) {
  Credentials credentials = load_role(Role::gateway);
  credentials.token_secret.insert(0, "\xEF\xBB\xBF\xEF\xBB\xBF");
  std::ofstream(get_directory(Role::gateway) / "token_secret") << credentials.token_secret;

  EXPECT_EQ(check_credentials(credentials, Role::gateway).token_secret,
            load_role(Role::gateway).token_secret);
}

TEST_F(CredentialsTest, RefusesAUtf16TokenSecret) {
  for (const auto& [byte_order_mark, code_unit] :
       std::vector<std::pair<std::string, std::string>>{{"\xFF\xFE", {'a', '\0'}},
                                                        {"\xFE\xFF", "\x04\x16"},
                                                        {"", {'a', '\0'}},
                                                        {"", {'\0', 'a'}}}) {
    std::string contents = byte_order_mark;
    for (int index = 0; index < 32; ++index) contents += code_unit;
    std::ofstream(get_directory(Role::gateway) / "token_secret") << contents;
    EXPECT_THAT([&] { return load_role(Role::gateway); }, throws_error_containing("UTF-16"));
  }
}

TEST_F(CredentialsTest, AcceptsABinaryTokenSecret) {
  std::string secret(32, '\xFF');
  secret[7] = '\0';
  std::ofstream(get_directory(Role::gateway) / "token_secret") << secret;
  EXPECT_EQ(load_role(Role::gateway).token_secret, secret);
}

TEST_F(CredentialsTest, RefusesAnEmptyTokenSecret) {
  fs::resize_file(get_directory(Role::gateway) / "token_secret", 0);
  EXPECT_THAT([&] { return load_role(Role::gateway); }, throws_error_containing("shorter than 32"));
}

}  // namespace
}  // namespace nimbara::net
