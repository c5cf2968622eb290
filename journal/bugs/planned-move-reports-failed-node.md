# A planned move to other machines reported failed nodes

- **Found by** an independent model tester of upgrades.
- **Symptom.** After the manual's steps, the console listed each node of the stopped `up` as failed.
- **Cause.** `up` kills its nodes, which is right only while it stops the log too.
- **Fix.** If `cluster.toml` has none of its replicas any longer, it drains its gateways and nodes first.
- **Cost.** Without another node, that stop takes 20 s.
- **Test.** `fixed/operations/planned_move_reports_failed_node.js`
