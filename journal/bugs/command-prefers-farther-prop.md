# A command of the play page preferred any prop to the nearest object

**Found by** a model tester in a browser. `/park` beside a car was refused while an ATM was in reach.

**Cause.** The page looked for a prop first, although its help and the example's README promise the nearest object.

**Fix.** One search covers all kinds.

**Test.** `tests/system/reproductions/fixed/play_page/command_prefers_farther_prop.js`.

**Cost.** In a crowd, a player may have to click the ATM first.
