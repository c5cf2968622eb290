# A large inventory blocks `nimbara_poll`

- **Found by:** an independent model tester.
- **Symptom:** One poll took 1.3 to 1.8 s while 4,000 items arrived.
- **Cause:** Each part of 6 KiB converted every item to JSON.
- **Fix:** The C client keeps each item's JSON until its next upsert.
- **Test:** `tests/system/reproductions/fixed/clients/c_large_inventory_blocks_poll.js`.
- **Cost and limits:** A second copy of the JSON. Each event still has the whole list.
