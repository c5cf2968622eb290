# A restarted console refused searches

- **Found by:** an independent model tester.
- **Symptom:** After a restart during an outage of one shard, `search`, `players` and `spectate` got status 503.
- **Cause:** They required that every shard had caught up.
- **Fix:** `search` and `spectate` omit a shard that is unreachable and has not caught up since the console's start.
- **Test:** `tests/system/reproductions/fixed/console/restarted_console_refuses_search.js`.
- **Cost and limits:** `players` keeps status 503: omitting the shard there failed `fixed/console/restarted_console_omits_online_players.js`.
