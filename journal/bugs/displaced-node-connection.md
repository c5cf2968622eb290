# A node was not told that its connection had lost its session

**Found by** a model that read `SessionTable`. Only a unit test has shown it, not the real programs.

**Cause.** An `Attach` that is delayed on an abandoned connection can arrive after that of the node's current one.
The leader then detached the current connection silently. It dropped that connection's records, but answered its
heartbeats, so the node had no reason to attach again.

**Fix.** The leader closes the displaced connection. The node redials, and resumes or learns that its session ended.

**Test.** `DelayedAttachClosesTheDisplacedConnection` in `shard/session`.

**Cost.** That node redials after 2 s. An ordinary reconnection can log a warning about the former connection.
