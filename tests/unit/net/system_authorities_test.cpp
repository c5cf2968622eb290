#include "net/system_authorities.h"

#include <gtest/gtest.h>

#include "net/files.h"
#include "tests/support/temporary_directory.h"

namespace nimbara::net {
namespace {

TEST(SystemAuthoritiesTest, FindsTheFileOfAnotherDistributionUnlessOneIsConfigured) {
  const TemporaryDirectory root;
  const auto fedora_file = root.get_path() / "etc/pki/ca-trust/extracted/pem/tls-ca-bundle.pem";
  ::unsetenv("SSL_CERT_FILE");
  EXPECT_EQ(find_system_authority_file(root.get_path()), "");

  write_new_file(fedora_file, "", 0644);
  EXPECT_EQ(find_system_authority_file(root.get_path()), fedora_file);

  ::setenv("SSL_CERT_FILE", "configured.pem", 1);
  EXPECT_EQ(find_system_authority_file(root.get_path()), "configured.pem");
  ::unsetenv("SSL_CERT_FILE");
}

}  // namespace
}  // namespace nimbara::net
