# A flood of many recipients dropped a bystander's events

- **Found by:** an independent model tester.
- **Symptom:** Past `event_size`, one player's texts to 30 recipients evicted a bystander's. A regression against 0.3.0.
- **Cause:** [Each pair of players had become a source](flooded-recipient-loses-events.md), and the largest source lost events. Each of the flood's sources was smaller than the bystander's.
- **Fix:** The sizes are summed by name and causing player. The largest source of the largest sum loses events, so a sender's single text to another recipient is dropped last.
- **Test:** `tests/system/reproductions/fixed/history/flood_of_many_recipients_drops_bystander_events.js`, `EventBudgetTest.AFloodOfManyRecipientsEvictsOnlyItsOwnEvents`.
- **Cost and limits:** The console keeps the size of each non-empty source in memory.
