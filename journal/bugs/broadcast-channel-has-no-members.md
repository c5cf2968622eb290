# The channel `*` had no online members

**Found by** an independent model tester of scripts. `send_channel_message` to `*` reached nobody, without an error.

**Cause.** The online index lists everybody under the empty name.

**Fix.** `make_online_query` translates `*`.

**Tests.** `fixed/handlers/broadcast_channel_message_reaches_nobody`.
