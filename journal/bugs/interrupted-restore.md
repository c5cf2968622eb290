# An interrupted restore left files

**Found by.** An independent model tester of the leads.

**Symptom.** After Ctrl-C the repeated command was refused, and `up` could start an empty world
beside the restored console.

**Cause.** `create_cluster_directory` cleaned up only after an exception.

**Fix.** The restore checks for SIGINT and SIGTERM at each block, and throws. For a kill, the
directory is locked and has the marker `.incomplete` until `cluster.toml` exists: `up` refuses it,
and a repeated command replaces its files unless the user has added others.

**Test.** `RestoredCutTest.SignalLeavesNoFile` and `ReplacesOnlyTheFilesOfAKilledRestore`.

**Rejected options.** Renaming a sibling directory fails for a mount point or a read-only parent.

**Cost.** A signal takes effect after the current block or shard state.
