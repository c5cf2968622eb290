# find_by_key returned an object that another district had deleted

- **Found by** an independent model tester of the fixes to waiting handlers.
- **Symptom.** With slow or cut links to shard 0, a lookup returned a car whose deletion was confirmed, also to the
  player who had deleted it and travelled on.
- **Cause.** Only shard 0 and the node's own shard were read.
- **Fix.** Unless shard 0 has the owner, all shards are asked about it, and the first that has it or a trace of its
  deletion decides. An owner in transit has neither, so three complete rounds without a trace also confirm it. After 1 s
  the leader interrupts the lookup, and the node repeats it outside its limit of 256, so that other keys pass.
- **Regression.** `k17_search_omits_new_placement` looks up a placement that is on its way over a cut link, and the first
  version waited there. A link that fails before the import looks like one that fails after it. So a copy in the outbox
  counts while it was never sent, and an edit's keyed placements are sent only after the destination's next answer. That
  delays the outbox by up to 100 ms per edit.
- **Further regressions,** by a model tester of the fix. With a district down, 4,400 distinct keys filled the node's limit, and
  reads 1 s apart rarely met a moving owner. A lookup is now interrupted as soon as a shard is known to be silent, a node
  parks up to 16,384 keys, and a young lookup reads again at once. That still took 5.5 s, so a copy in an outbox
  also counts if its destination was read before the import. Tests: `stalled_keys_block_other_lookups` and
  `stopped_district_delays_lookup_of_moving_owner`.
- **Rejected.** Always waiting for every shard, which would stop all lookups with any district.
- **Tests.** In `fixed/key_claims/`: `key_names_object_deleted_elsewhere`, `key_lookup_misses_deletion_after_travel` and
  `lookup_waits_only_for_its_owner`.
- **Cost.** A further commit for an owner outside shard 0. Its lookup waits while its district is down: that district
  may have confirmed a deletion just before, and nobody else would know. Keys of accounts are exempt, because only an
  erasure frees them.
