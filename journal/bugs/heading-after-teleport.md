# The TypeScript client ignored a teleport's heading

- **Found by** an independent model tester of the game rules.
- **Cause.** The prediction preferred the last move's heading, even if that move was saved.
- **Fix.** Only an unsaved move overrides the saved heading.
- **Tests.** `tests/system/reproductions/fixed/clients/own_heading_ignores_teleport.js`.
- **Cost.** None.
