# A user's ninth online character had no connection

- **Found by** an independent model tester.
- **Symptom.** The gateways kept closing the connections of ten permitted sessions.
- **Cause.** The limit of 8 connections per account assumed one character.
- **Fix.** It applies to each character that may be online.
- **Test.** `fixed/users/ninth_online_character_has_no_connection.js`
