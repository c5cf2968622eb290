# `/leave` confirmed an unknown channel

- **Found by** a model tester in a browser.
- **Cause.** The action succeeds for a channel without the player.
- **Fix.** The page checks the player's channels first.
- **Tests.** `tests/system/reproductions/fixed/play_page/leave_of_unknown_channel_succeeds.js`.
- **Cost.** None.
