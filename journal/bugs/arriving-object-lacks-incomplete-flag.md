# A view lacked an arriving object without the incomplete flag

- **Found by** an independent model tester of the flag. While the links between two districts were cut, a crate that was teleported to 7 m
  from a player stayed out of its view, in frames without `is_view_incomplete`.
- **Cause.** Only the distant source has the sealed object, and the gateway has no link to it. The destination knows nothing of it before
  the import.
- **Fix.** A leader sends its gateways `may_lack_imports` while a link to another shard is silent in either direction, or that shard is
  fenced. Shard 0 links to all, and its reports cover the silent shards to which a leader has no link. A new leader sends it until its links have answered. The gateway sets the flag until 0.3 s after the leader ends the warning, or is replaced.
- **Failed attempt.** At first the gateway kept the flag for 2 s instead, to bridge a leader change. The simulator's view audit reported
  frames that were still incomplete after the faults had ended.
  A lifetime of 0.4 s passed that audit, but an independent model tester saw the flag lapse for up to 0.5 s, about every 2 s, with 8 districts on
  4 CPUs. Counting that lifetime by the leader's answers to probes did not help: 5 and 7 frames still lapsed in 15 s. With the explicit end none did,
  in two runs. `ImportWarningLastsUntilItsEndOrTheNextLeader` replaces that script of 24 replicas.
- **Rejected, by reasoning.** A gateway could read the outboxes of all shards, and show the object. That fails once the source stops: no
  running process can tell a stopped shard that has sealed an object from one that has not.
- **Cost.** For the same reason, every view in the city has the flag while any district is down. Its frames keep their rate and contents.
- **Test.** `fixed/views/arriving_object_lacks_incomplete_flag.js`, also with a stopped source.
