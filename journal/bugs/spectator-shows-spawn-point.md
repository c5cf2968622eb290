# A spectator without its target saw the spawn point as a complete view

- **Found by** an independent model tester of the clients.
- **Symptom.** The view had no flag, and the spectator got the local chat from there.
- **Cause.** The viewpoint is the service's own character until the target arrives, and neither the flag nor the events
  checked that.
- **Fix.** Such frames are incomplete. Area events wait for the target, and otherwise end in a gap flag.
- **Test.** `spectator_shows_spawn_as_complete.js`.
- **Cost.** The flag stays while a service spectates an object that no longer exists.
- **Regression.** An independent model tester found that the events also waited for a target that had logged out, and
  delayed the service's own events by 2 s. They no longer do. Test: `spectated_logout_delays_events.js`.
