# The default node count left districts without a node

- **Found by** an independent model tester of earlier leads.
- **Symptom.** After `restore --shard-count 12`, `up` reported a started city in which 4 districts had no node. `init` did the same.
- **Cause.** The default of 8 nodes ignored the shard count.
- **Fix.** The default is at least one node for each shard. `up` warns of a lower count, which is valid if other machines add nodes.
- **Test.** `fixed/backup/restore_leaves_districts_without_node.js`.
