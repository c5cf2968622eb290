# A step without a pose report drops the momentum of a dismount

- **Found by:** an independent model tester, from another's lead.
- **Symptom:** A driver at 30 m/s whose reports paused for 40 to 220 ms before the dismount was set back by 5 m.
- **Cause:** The momentum is the vehicle's displacement in the last step, which is 0 without a report. No earlier velocity is saved.
- **Not attempted.**
- **Test:** `LevelMovementTest.KnownDefectStepWithoutAReportDropsTheMomentum`.
