# find_by_key returned an object that another district had deleted

- **Found by** an independent model tester of the fixes to waiting handlers.
- **Symptom.** With slow or cut links to shard 0, a lookup returned a car whose deletion was confirmed, also to the
  player who had deleted it and travelled on.
- **Cause.** Only shard 0 and the node's own shard were read.
- **Fix.** Unless shard 0 has the owner, all shards are asked about it, and the first that has it or a trace of its
  deletion decides. An owner in transit has neither, so three complete rounds without a trace also confirm it. After 1 s
  the leader interrupts the lookup, and the node repeats it outside its limit of 256, so that other keys pass.
- **Changed test.** `k17_search_omits_new_placement` looked up a placement that was on its way over a cut link. That
  lookup now waits, because the destination may have imported and deleted the object. The test reads the output of `apply`.
  The copy in the outbox would be a proof only if it had never been sent, but the leader sends it at once. A link that
  fails before the import looks the same to it as one that fails after.
- **Rejected.** Always waiting for every shard, which would stop all lookups with any district.
- **Tests.** In `fixed/key_claims/`: `key_names_object_deleted_elsewhere`, `key_lookup_misses_deletion_after_travel` and
  `lookup_waits_only_for_its_owner`.
- **Cost.** A further commit for an owner outside shard 0. Its lookup waits while its district is down: that district
  may have confirmed a deletion just before, and nobody else would know. Keys of accounts are exempt, because only an
  erasure frees them.
