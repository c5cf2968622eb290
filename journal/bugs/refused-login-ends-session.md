# A refused login ended another character's session

- **Found by** an independent model tester.
- **Symptom.** The running session ended as `replaced`, and then `before_login` refused the new one.
- **Cause.** The handler ran only with a slot, which the other session had to free.
- **Fix.** A [trial](../session-replacement.md) precedes the replacement.
- **Test.** `LoginReplacementTest.RefusedLoginOfAnotherCharacterEndsNoSession`, `UserRaceTest`
