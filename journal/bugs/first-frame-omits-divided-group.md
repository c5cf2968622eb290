# A first frame omitted a group with copies from two feeds

- **Found by:** a sweep of the simulator, seed 11942, on four shards.
- **Symptom:** A group in range was missing from a first frame, and entered 86 ms later.
- **Cause:** A late feed still had a link to a root that another feed had in another group. The updates of such a group wait until the feeds agree, and in a first frame so did its entries.
- **Fix:** The first frame waits, for at most 300 ms, after which a silent feed sets `is_view_stalled`. Showing both parts would violate P11.
- **Test:** `SwitchInTransitTest.FirstFrameWaitsForAGroupWithCopiesFromTwoFeeds`.
- **Cost:** Such a login or switch takes up to 300 ms longer.
