# A process with a join token could not start while shard 0 was down

- **Found by** an independent model tester who followed the manual.
- **Symptom.** The restarted node of a healthy district stayed silent, so that district stopped too.
- **Cause.** The token had only shard 0's addresses.
- **Fix.** It has those of every shard. A node with `--shard` starts at its own. Until its first leader, a link tries
  another shard every 3 s.
- **Tests.** `fixed/operations/joined_node_needs_first_shard.js` and `joined_processes_need_first_shard.js`.
- **A second bug.** With that fix, the gateway still resumed no session. A client that activated before the gateway had
  the definition was looked up at shard 0, because the gateway knew of no districts yet. The session now uses the
  character of its proof as soon as it does.
