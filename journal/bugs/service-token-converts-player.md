# A service token converted a player's account

- **Found by** independent model testers of the console and of the clients.
- **Symptom.** A service token logged in to a user who had played only its second character. `ban` then got `WRONG_KIND`
  for good.
- **Cause.** Each character decided its own kind.
- **Fix.** [The user's row](../user-rows.md) has the kind. A stored user with several characters becomes a player again.
- **Test.** `fixed/users/service_login_makes_user_unbannable.js`,
  `fixed/users/service_token_converts_player_account.js`. `UserRulesTest.MigratedUserWithSeveralCharactersIsAPlayer`.
