# Staff `mint` of a prop was `MALFORMED`

- **Found by** an independent model tester of the game rules.
- **Cause.** The missing pose was refused before the kind.
- **Fix.** The kind is checked first.
- **Tests.** `tests/system/reproductions/fixed/console/mint_of_prop_has_wrong_outcome.js`.
- **Cost.** None.
