# A frame showed two coupled objects at different ticks

- **Found by:** the simulator, seed 505709.
- **Cause:** A divided group waits by origin. A root that had uncoupled from everything waited with its origin, while the older copy of its former partner was sent. The client then had both linked, on the two sides of a teleport.
- **Fix:** A root without links never waits.
- **Test:** `DistrictTest.UncoupledRootDoesNotWaitWithAnotherMemberFromItsShard`.
