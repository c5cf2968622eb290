# A large group stayed lent for good

**Found by** an independent model tester of the core. A ship with 300 crates of 7.5 kB was lent while its owner skipped
steps and then restarted. Its driver could never act again, also after a takeover.

**Cause.** The handoff saved the postponed timers in every lent root. The restore merges the lender's changes by rewriting
each such section, which exceeded the 2 MiB of a transaction. A refused restore is only logged.

**Fix.** The restore merges up to 1 MiB, characters and NPCs first, and each further root gets a transaction of its own
directly after it. A merge also bypasses the growth guard, which could have refused it in a full shard; that case was
only read.

**Rejected.** Saving no timers of lent roots makes them fire early after every such handoff. A higher limit only moves the
fault, because a group may have 32 MiB and a record 16.

**Test.** `tests/system/reproductions/fixed/districts/large_group_stays_lent.js`.

**Cost.** Beyond the first MiB, the lender's changes are not atomic with the restore. They are lost if the node fails between
the two records, or if the restore itself sends the group to a distant district. Unless the group has over 1 MiB of changed
characters and NPCs, they are only postponements of timers, which any takeover can lose.
