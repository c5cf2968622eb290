# A short overload refused actions instead of slowing the clock

- **Found by** a model review of the tests, and reproduced by an independent model tester of limits.
- **Symptom.** Of a burst of actions that took the node 4 s, those that had waited 2.5 s ended as `rate_limited`.
- **Cause.** The refusal depended only on the age of the action and of the backlog.
- **Fix.** [The clock slows first, and only an actor above its fair share is refused](../action-overload.md).
- **Tests.** `fixed/nodes/short_overload_refuses_actions.js`; in `simulator/capacity`, `BurstOfActionsSlowsTheClockAndIsServedWhole` and
  `PlayerWithinItsFairShareIsNotRefused`. `OverloadedNodeRefusesTheExcessActions` now requires the floor for each refusal, and the
  unprivileged flood of `runaway_script_test.js` accepts none.
- **Cost.** A burst waits until it is served, however long that takes.
