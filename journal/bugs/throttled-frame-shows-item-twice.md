# A throttled frame showed a taken item twice

- **Found by** an independent model tester of clients and gateways.
- **Symptom.** After 400 kB of events, a taken item was in the inventory and in the inspected container.
- **Cause.** A throttled frame had the changes of the inventory, but none of the inspection.
- **Fix.** An answered inspection is updated under the inventory's rule.
- **Tests.** `fixed/views/throttled_frame_shows_item_twice.js`.
- **Cost.** A throttled frame may have a second holder's changes.
- **Found by a model tester of the fix.** Its first version updated the inspection in every throttled frame, which sent
  1,006 kB/s instead of 210. Now only a frame with a private change does (`fixed/views/busy_inspection_exceeds_downlink.js`).
