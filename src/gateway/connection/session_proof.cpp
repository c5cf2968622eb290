#include "gateway/connection/session_proof.h"

#include <fmt/core.h>
#include <openssl/hmac.h>

#include <array>
#include <boost/endian/conversion.hpp>

#include "core/check.h"

namespace nimbara::gateway {
namespace {

constexpr unsigned hmac_bit_count = 38;
constexpr unsigned salt_bit_count = 24;
constexpr unsigned rights_shift = hmac_bit_count + salt_bit_count;
constexpr std::uint64_t player_rights = 1;
constexpr std::uint64_t privileged_rights = 2;
constexpr std::uint64_t service_rights = 3;

std::uint64_t encode_rights(const TokenClaims& claims) {
  if (claims.is_service) return service_rights;
  return claims.is_privileged ? privileged_rights : player_rights;
}

std::uint64_t compute_hmac(const std::string& text, const std::string& secret,
                           unsigned bit_count = hmac_bit_count) {
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  const unsigned char* result = HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
                                     reinterpret_cast<const unsigned char*>(text.data()),
                                     text.size(), digest.data(), nullptr);
  NIMBARA_CHECK(result != nullptr, "HMAC-SHA256 of a session proof failed");
  return boost::endian::load_big_u64(digest.data()) >> (64U - bit_count);
}

std::uint64_t compute_signature(const proto::QueueProof& proof, const std::string& account,
                                const std::string& secret) {
  return compute_hmac(
      fmt::format("queue {} {} {}", proof.arrival(), proof.expiry_time_s(), account), secret);
}

// The log does not save a renewal, so all of its bits but the rights are the HMAC.
std::uint64_t compute_renewal(const proto::SessionProof& proof, const TokenClaims& claims,
                              const std::string& secret) {
  const std::uint64_t rights = encode_rights(claims);
  return (rights << rights_shift) |
         compute_hmac(fmt::format("renewal {} {} {} {} {}", rights, proof.login_epoch(),
                                  proof.login_nonce(), proof.character(), claims.account),
                      secret, rights_shift);
}

void decode_rights(std::uint64_t signature, TokenClaims& claims) {
  claims.is_privileged = signature >> rights_shift >= privileged_rights;
  claims.is_service = signature >> rights_shift == service_rights;
}

}  // namespace

proto::SessionProof sign_session_proof(const TokenClaims& claims, ObjectId character,
                                       std::uint64_t login_epoch, std::uint64_t random_number,
                                       const std::string& secret) {
  const std::uint64_t prefix =
      (encode_rights(claims) << salt_bit_count) | (random_number % (1U << salt_bit_count));
  // The signed part of a token has no space, so the two uses of `secret` can't be confused.
  const std::string text =
      fmt::format("session {} {} {} {}", prefix, login_epoch, to_number(character), claims.account);
  proto::SessionProof proof;
  proof.set_login_epoch(login_epoch);
  proof.set_login_nonce((prefix << hmac_bit_count) | compute_hmac(text, secret));
  proof.set_character(to_number(character));
  return proof;
}

std::optional<TokenClaims> verify_session_proof(const proto::SessionProof& proof,
                                                TokenClaims claims, const std::string& secret) {
  const std::uint64_t prefix = proof.login_nonce() >> hmac_bit_count;
  decode_rights(proof.login_nonce(), claims);
  const proto::SessionProof expected =
      sign_session_proof(claims, ObjectId{proof.character()}, proof.login_epoch(), prefix, secret);
  if (proof.login_nonce() == expected.login_nonce()) return claims;
  decode_rights(proof.renewal(), claims);
  if (proof.renewal() != compute_renewal(proof, claims, secret)) return std::nullopt;
  return claims;
}

proto::SessionProof renew_session_proof(proto::SessionProof proof, ObjectId character,
                                        const TokenClaims& claims, const std::string& secret) {
  if (verify_session_proof(proof, claims, secret)) return proof;
  proof.set_character(to_number(character));
  proof.set_renewal(compute_renewal(proof, claims, secret));
  return proof;
}

proto::QueueProof sign_queue_proof(std::uint64_t arrival, const std::string& account,
                                   WallTime expiry_time, const std::string& secret) {
  proto::QueueProof proof;
  proof.set_arrival(arrival);
  proof.set_expiry_time_s(expiry_time.time_since_epoch() / 1s);
  proof.set_signature(compute_signature(proof, account, secret));
  return proof;
}

bool verify_queue_proof(const proto::QueueProof& proof, const std::string& account, WallTime now,
                        const std::string& secret) {
  return proof.expiry_time_s() > now.time_since_epoch() / 1s &&
         proof.signature() == compute_signature(proof, account, secret);
}

std::uint64_t sign_resume_position(const std::string& text, const proto::SessionProof& proof,
                                   const std::string& secret) {
  return compute_hmac(fmt::format("position {} {} {} {}", proof.character(), proof.login_epoch(),
                                  proof.login_nonce(), text),
                      secret);
}

}  // namespace nimbara::gateway
