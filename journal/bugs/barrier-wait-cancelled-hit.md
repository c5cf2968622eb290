# A `before_damage` that waited cancelled its hit

**Found by** an independent model tester of the [barriers](../event-audiences-by-log-position.md).

**How it showed.** The handler changed a membership just after another district had stopped. The confirmed shot at a walking target did no
damage.

**Cause.** The second run, 0.7 s later, traced the shot against the target's path at that time, which no longer had the aimed position.

**Fix.** Every run of an attack uses the path of its first run, whatever it has waited for.

**Test.** `fixed/events/membership_change_cancels_hit.js`.

**Regression,** by a model tester of the clients. A target that was teleported 500 m away during the wait was hit there. A teleport now
discards the kept path (`fixed/handlers/waiting_hit_crosses_teleport.js`).
