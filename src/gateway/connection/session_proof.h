// Session proofs that any gateway verifies without the log.
//
// From its highest bit, `login_nonce` has the login's rights (2 bits, never 0), a salt that tells
// concurrent logins apart (24 bits, from Hello.login_id or random), and the start of an HMAC-SHA256
// of those two, the proof's other fields and the account (38 bits). The log saves the whole nonce,
// and an active connection must match it, so a guessed HMAC could open a standby connection but
// gain no rights.
#pragma once

#include <optional>

#include "auth/token.h"
#include "core/ids.h"
#include "protocol/client.pb.h"

namespace nimbara::gateway {

// Uses the low bits of `random_number` as the salt.
[[nodiscard]] proto::SessionProof sign_session_proof(const TokenClaims& claims, ObjectId character,
                                                     std::uint64_t login_epoch,
                                                     std::uint64_t random_number,
                                                     const std::string& secret);

// Returns `claims` with the rights of the proof's login, or nothing unless a gateway has issued
// `proof` to their account.
[[nodiscard]] std::optional<TokenClaims> verify_session_proof(const proto::SessionProof& proof,
                                                              TokenClaims claims,
                                                              const std::string& secret);

// Adds a signature with the rights of `claims`, unless `secret` has signed `proof`. Call it only
// for the proof of the saved login, on a connection that has authenticated with `secret`.
[[nodiscard]] proto::SessionProof renew_session_proof(proto::SessionProof proof, ObjectId character,
                                                      const TokenClaims& claims,
                                                      const std::string& secret);

[[nodiscard]] proto::QueueProof sign_queue_proof(std::uint64_t arrival, const std::string& account,
                                                 WallTime expiry_time, const std::string& secret);
[[nodiscard]] bool verify_queue_proof(const proto::QueueProof& proof, const std::string& account,
                                      WallTime now, const std::string& secret);

// Returns a signature of `text` that holds only for the session of `proof`.
[[nodiscard]] std::uint64_t sign_resume_position(const std::string& text,
                                                 const proto::SessionProof& proof,
                                                 const std::string& secret);

}  // namespace nimbara::gateway
