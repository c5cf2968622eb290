# A spectator's gateway switch showed its own spawn point

- **Found by** an independent model tester of clients and gateways.
- **Symptom.** The first frame removed the target, and the target's chat from during the switch was lost without the gap
  flag.
- **Cause.** The viewpoint is the service character until the mirror has the target, and the first frame did not wait
  for that.
- **Fix.** It waits for the target. After 3 s it starts without it, with the gap flag, so that the service can act while
  that shard is down.
- **Tests.** `spectator_switch_loses_view.js` and `spectator_switch_loses_chat.js` in `fixed/`.
- **Cost.** One more round trip to the log in a spectator's switch.
