# A forced recovery skipped a survivor that started slowly

- **Found by** an independent model tester of the fixes to Raft.
- **Symptom.** A shard grew to five while one replica was down, and lost three disks. The current survivor
  took 3 s to start, the lagging one was elected, and 20 confirmed actions were lost.
- **Cause.** The lagging survivor's membership lacked the other, and the empty replicas collected candidates
  for only 1 s.
- **Fix.** An empty replica with a forced recovery first waits until it has been connected to every address
  in its `--replicas`. A longer collection would only have moved the limit.
- **Test.** `fixed/replicas/forced_recovery_skips_slow_survivor.js`, which failed before.
- **Cost.** An outdated address in `--replicas` blocks the recovery, with a warning that names it. A
  survivor that the list omits is protected only by the collection.
