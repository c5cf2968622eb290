# The player who steered a cycle had an empty `steering`

**Found by** an independent model tester of the clients.

**Cause.** The TypeScript client looked only for a member without a parent. The manual also omitted that the kind precedes the id in a cycle.

**Fix.** The client applies the server's rule.

**Tests.** `fixed/clients/steering_is_empty_in_cycle`.
