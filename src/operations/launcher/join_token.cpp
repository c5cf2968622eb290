#include "operations/launcher/join_token.h"

#include <google/protobuf/stubs/strutil.h>

#include <cctype>
#include <stdexcept>

#include "protocol/join.pb.h"

namespace nimbara {
namespace {

constexpr std::string_view token_prefix = "nimbara1.";

}  // namespace

std::string encode_join_token(const JoinToken& token) {
  proto::JoinToken message;
  message.mutable_replica_addresses()->Add(token.replica_addresses.begin(),
                                           token.replica_addresses.end());
  message.set_authority_certificate(token.credentials.authority_certificate);
  message.set_certificate(token.credentials.certificate);
  message.set_private_key(token.credentials.private_key);
  message.set_token_secret(token.credentials.token_secret);
  for (const std::vector<std::string>& addresses : token.other_shards)
    message.add_other_shards()->mutable_replica_addresses()->Add(addresses.begin(),
                                                                 addresses.end());
  std::string text;
  google::protobuf::WebSafeBase64Escape(message.SerializeAsString(), &text);
  return std::string(token_prefix) + text;
}

JoinToken decode_join_token(std::string text, Role expected_role) {
  std::erase_if(text, [](unsigned char character) { return std::isspace(character) != 0; });
  std::string bytes;
  proto::JoinToken message;
  if (!text.starts_with(token_prefix) ||
      !google::protobuf::WebSafeBase64Unescape(text.substr(token_prefix.size()), &bytes) ||
      !message.ParseFromString(bytes) || message.replica_addresses().empty()) {
    throw std::runtime_error(
        "the join token is malformed or truncated; expected the output of `nimbara join-token`");
  }
  std::vector<std::vector<std::string>> other_shards;
  for (const proto::JoinToken::Shard& shard : message.other_shards())
    other_shards.emplace_back(shard.replica_addresses().begin(), shard.replica_addresses().end());
  try {
    return {{message.replica_addresses().begin(), message.replica_addresses().end()},
            net::check_credentials({.authority_certificate = message.authority_certificate(),
                                    .certificate = message.certificate(),
                                    .private_key = message.private_key(),
                                    .token_secret = message.token_secret()},
                                   expected_role),
            std::move(other_shards)};
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(std::string("join token: ") + error.what());
  }
}

}  // namespace nimbara
