# One waiting message handler blocked bans and payments

**Found by** an independent model tester of the core.

**How it showed.** A player had 300 script messages behind a handler that waited for a stopped district. A later
payment and a ban did not arrive.

**Cause.** The leader sends only the first 256 messages of a target, and only loans preceded the others.

**Fix.** The queue orders messages by type: loans, staff commands, goods, health changes, script messages. The
leader reads the payload's first byte for that. Two classes would not do, because attacks wait for another
district's doors, and loans must still precede everything. No record depends on the order of a queue.

**Tests.** `FullWindowOfWaitingMessagesDelaysNoMessageOfAHigherPriority` in `shard/flow_control`, and
`reproductions/fixed/handlers/waiting_handler_blocks_ban.js`.

**Cost.** A node can hold five windows of one target instead of two. The priority is strict, so a target's script
messages wait while it has 256 pending payments, and a staff command can overtake a pending gift.
