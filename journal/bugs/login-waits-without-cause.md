# A login waited for a stopped district without saying why

- **Found by** an independent model tester.
- **Symptom.** The user's other character was online there, and the login ended with the client's timeout.
- **Cause.** The wait is [needed](../session-replacement.md#the-limit-and-a-stopped-district), but no message reported it.
- **Fix.** Heartbeats name the character, and the clients emit `login_waiting`. The original script required the login during
  the outage, and was replaced.
- **Test.** `fixed/users/online_character_in_stopped_district_blocks_user.js`
