# A sole voter's old disk elected itself after a timeout

- **Found by** the model that added the timeout, which recorded it as a limit.
- **Symptom.** A shard grew to three voters. While the two later ones were down, the first restarted on an old disk, and
  led without their entries.
- **Cause.** A sole voter ignored a seed that had not connected within 5 s, and one that its disk showed as removed.
- **Fix.** It awaits every seed, and logs which. Its disk, arguments and input equal those of a restart before the
  growth, so no rule can both elect in that case and be safe in this one. The right answer wins.
- **Test.** `OldDiskOfASoleVoterAwaitsUnreachableSeeds` and `OldDiskOfASoleVoterAwaitsAnAddressThatWasAddedAgain` of
  `RaftIdentityTest`, which were expected failures.
- **Cost.** It undoes a part of [absent-seed-blocks-replica.md](absent-seed-blocks-replica.md): a sole voter with a
  stopped former or future member in `--replicas` waits until that starts, or leaves the list.
- **Still open.** If `--replicas` has no later voter, nothing tells the replica of the growth. An old disk beside an
  empty one among three voters can't be fixed either: no disk has the entry, and the three disks equal those after a
  power loss with one lost disk, from which the shard must recover.
