# A waiting `before_login` was never refused

- **Found by** an independent model tester.
- **Symptom.** With `max_player_count`, the login ended with the client's own timeout.
- **Cause.** Shard 0 revoked the unused ticket after 10 s, which restarted the wait of 20 s.
- **Fix.** The node keeps the ticket of a login that waits. So that login holds its slot for up to 20 s.
- **Test.** `LoginReplacementTest.LoginWithASlotIsRefusedAfterItsHookHasWaited`
