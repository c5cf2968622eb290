# An open trunk became the nearest vehicle's

- **Found by** a model tester in a browser.
- **Cause.** The page kept a flag instead of the vehicle.
- **Fix.** It keeps the id, and closes the trunk out of reach.
- **Tests.** `tests/system/reproductions/fixed/play_page/open_trunk_switches_vehicle.js`.
- **Cost.** None.
