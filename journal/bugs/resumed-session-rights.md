# An expired privileged token made a later session privileged

**Found by** an independent model tester of the clients: an ordinary session resumed with an expired
privileged token of its account, and minted 1,000,000.

**Cause.** A resumption skips the expiry, because a session outlives its token, but it took the rights
from that token. Nothing recorded the rights of the login.

**Fix.** The login's nonce, which the log saves and the proof repeats, now holds the rights, and an HMAC
that binds it to the account, the epoch and the character (`gateway/session/session_proof.h`). The
token of a resumption only names the account.

**Rejected.** A new `signature` field of the proof would allow a whole HMAC, but would end the failover
of each client whose decoder drops unknown fields. Checking the expiry at a resumption would end
sessions at a gateway crash.

**First attempt.** It refused every proof without the HMAC. An independent model tester showed that the
upgrade from 0.3.0 then ended every session. Such a proof now needs a token that could log in, and
takes its rights. A session of 0.3.0 still can't change its gateway once its token has expired, as a second
tester showed: nothing records its rights, and its saved nonce has no HMAC. The changelog says so.

**Tests.** `SessionProofTest.ResumedSessionHasTheRightsOfItsLogin` and `UnsignedProofOfTheSavedLoginResumesWithACurrentToken`.

**Cost.** One more HMAC per `hello`. Two logins of one account that race for the same epoch get
the same nonce with a probability of 2^-24, instead of 2^-63.
