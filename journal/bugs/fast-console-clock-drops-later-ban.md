# A restore dropped the ban of a new user with an erased one's name

- **Found by** an independent model tester.
- **Symptom.** After an erasure under a console clock that was an hour ahead, the banned user logged in.
- **Cause.** The restore ordered the ban and the erasure by the times of two clocks.
- **Fix.** A line counts only if the state that has the ban has yet to erase its character.
- **Test.** `fixed/erasure/fast_console_clock_drops_later_ban.js`
