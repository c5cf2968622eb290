# A refusal's code depended on the target's owner

- **Found by** an independent model tester of the game rules.
- **Cause.** The log's answer about the target was checked before the actor's restraint.
- **Fix.** The actor comes first in both cases.
- **Tests.** `tests/system/reproductions/fixed/districts/refusal_depends_on_target_owner.js`.
- **Cost.** None.
