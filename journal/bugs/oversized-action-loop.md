# An oversized action hung the C++ client

**Found by** an independent model tester of the client libraries. After an action of 70,000 bytes the client
redialled without end, and no later action got a result.

**Cause.** Only the C wrapper checked the size. The gateway closes the WebSocket at such a message, which looks like a
gateway failure, so the client resent the action on each new connection.

**Fix.** The check is now in `Client`, for `send_action` and for a backlog. It throws, because the result 0 means a
full queue, after which a caller may retry.

**Test.** `ClientLimitsTest.RefusesOversizedActionAndKeepsTheSession`. **Cost:** a C++ program gets an exception where an
action of 16 to 64 KiB used to end its session.
