# An object left a view after an excursion that no frame had shown

- **Found by:** a sweep of the simulator, seed 5100655, on two shards.
- **Symptom:** An object 60 m away stood still for one more frame, left the view, and entered again. The viewer seemed never to have left.
- **Cause:** The viewer's group teleported away and back within 160 ms, while its frames waited for a member. The subscription followed it, so the mirror dropped the object. A view measured the viewer's displacement only in its frames, so the next frame had no tile updates, and the removal came later.
- **Fix:** A view measures the displacement in every round. The frame that ends the excursion then has the removal, as it has after an excursion that the client sees.
- **Test:** `UnansweredCellTest.NoObjectLeavesAfterTheFrameThatEndsAnExcursion`.
- **Cost:** The distance is computed once per round instead of once per frame.
