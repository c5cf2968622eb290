# A late member was shown with a distant member of the own group

This bug is open.

- **Found by:** a sweep of the simulator, seed 7000177 at 4eeb242b.
- **Symptom:** While a stalled feed caught up, a frame showed a character at tick 340, and the one that it linked to 990 m away at tick 374.
- **Cause:** The late feed's links put the distant character into the viewer's group, which a frame shows at any distance. A copy with a link to it is frozen only if `may_show_root` accepts it, and that tests only the range and the tiles.
- **Proposed fix:** Let `may_show_root` in `ClientView::make_scope` also accept the members of the own group.
- **Test:** None yet.
