# Sessions got events from before their login or their `spectate` command

**Found by** independent model testers of the clients and of recorded runs.

| How it showed | Cause | Fix |
|---|---|---|
| A login during a link stall got a message that was saved while the player was offline. | The session started at the connection, and the backlog's events were dated by their arrival. | It starts when the mirror first has the character, which follows the backlog and precedes the login's request. |
| A service got its target's chat from 5 s before the command. | A new link repeats its window, and the target's trail decided. | Area events from before the change of the target are skipped. |

**Tests.** `offline_player_gets_earlier_event.js` and `spectator_gets_earlier_chat.js` in `tests/system/reproductions/fixed/`.

**Cost.** An event near the former target that still waits at the command is skipped too.
