# Replacing a session

## Problem

A login ended the user's other session as soon as shard 0 knew of it, before `before_login` had run. And requests that ended a session
stayed valid for ever, in a paused district's socket or in a waiting handler. Independent model testers showed refused, cancelled and
abandoned logins that ended sessions or kept slots. [The manual](../docs/internals/users.md#replacing-a-session) describes the result.

Only the chosen designs were built. The others were rejected by reasoning, so they have no numbers.

## The order of the check and the replacement

| Option | Verdict |
|---|---|
| Log in first, and end the other session afterwards | Two characters would be online, above the limit. |
| Run the handler once with its effects, and save an approval | The login could never be refused later. But a cancelled login would keep the handler's effects, such as a fee. |
| **A trial without effects, and a second run with the login** | Chosen. Handlers already rerun without effects. |

What remains: a handler whose answer changes between the two runs refuses a login that has ended a session. Refusing is right then.
A change of character costs one more commit and one more run of the handler.

## Whether the client still waits

| Option | Verdict |
|---|---|
| Only a cancellation | It follows the login in the same socket, so it comes too late. A crashed client sends none. |
| A challenge from the victim's shard | It needs no common clock, but one more round trip. The shards' world clocks already follow the fastest. |
| **An expiry in world time, which each repetition renews** | Chosen. It applies only to requests that end a session, so an overloaded node drops no first login. |

A client that leaves less than 3 s before its request arrives still ends the session. No protocol can close that interval entirely.
A shard whose commits take over 3 s accepts no replacing login.

## The limit and a stopped district

A session in a stopped district can't end, and may still be running behind a partition. So "the user can play the others" and
`max_online_character_count` can't both hold, and the limit wins. The client is told in a field of its own: a `QueueStatus` would
have suspended the login timeout of existing clients without a callback.

## Used queue proofs

Shard 0 could remember the arrivals that it has granted, but it doesn't learn whether a slot was used or revoked, and a revoked one must keep its
position. Saving the login's own arrival fails too, because a second connection can use the slot without knowing it. So the character saves the
time of its login. A login with a proof first reads its character, which costs it one lookup.
