# A borrowed rider lost its momentum below 8 m/s

- **Found by** an independent model tester of the record of clients' requests.
- **Symptom.** A passenger that another district's handler uncoupled at 6 m/s stopped at once, instead of moving on for
  2 s.
- **Cause.** The restore recognized a dismount by the step count of the momentum, which is 0 up to the walking speed.
- **Fix.** It also recognizes the replaced move.
- **Tests.** `fixed/districts/borrowed_rider_loses_momentum.js`.
- **Cost.** None.
- **Second case.** If the handler also reads the pose and teleports the rider, the group stands still during the loan, so the
  restore started the momentum with a velocity of 0. It now uses the velocity at the lend. `fixed/districts/stopped_loan_drops_momentum.js` failed before.
