# Returned messages behind failed calls blocked an object's other messages

**Found by** the project's own list of limits. With 256 returned messages pending behind failed `on_message_return`
calls, a gift to their object never arrived.

**Cause.** The leader sends only the first 256 messages of a target's queue, and both kinds had one priority.

**Fix.** Returned script messages are the last of the queue.

**Tests.** `fixed/handlers/failed_returns_block_messages`.

**Cost.** A return now waits while its object has 256 other pending messages.
