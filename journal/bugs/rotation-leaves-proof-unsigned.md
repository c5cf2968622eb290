# A rotation left a session's proof unsigned for good

- **Found by** an independent model tester of the clients.
- **Symptom.** A later reconnection ended the session of a further character, needed an unexpired token, and needed
  shard 0.
- **Cause.** The proof's signature is the saved nonce, so it could not change. The gateway cleared the character of an
  unsigned proof, and the client adopted that copy.
- **Fix.** Once the proof has matched the saved login, the welcome has its character and a `renewal`: the rights of the
  new token, and 62 bits of an HMAC with the new secret. The libraries then replace their standby.
- **Wrong guess.** Trusting the unsigned character would let a client [choose a topic](unverified-proof-character.md)
  again. A new nonce with the same salt would fail at the second rotation.
- **Tests.** `rotation_ends_second_character_session.js`, `rotated_session_needs_unexpired_token.js`,
  `rotated_session_needs_first_district.js`.
- **Cost.** One field of the client protocol, which is compatible. The first resumption after a rotation still asks
  shard 0, because nothing else vouches for the character.
