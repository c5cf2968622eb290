# Zone handlers were skipped

- **Found by** independent model testers of the record and of earlier leads.
- **Symptom.** A driver crossed zones without their handlers: after a slow handoff, in an overload, and while it was
  lent.
- **Cause.** The position was compared with the saved zones only at the character's turn among the due handlers. Steps
  did not wait for that, and a lent root has no turn.
- **Fix.** The triggers are saved around every step, including catch-up steps; only the handlers wait. No transaction
  may change a lent root, so the node keeps its poses, saves their triggers when it is unlocked, and postpones its
  departure meanwhile. The first version examined only a resumed vehicle and not its riders, and still skipped a zone
  on real processes.
- **Still open.** The poses of a lent character are lost if its node fails, or must hand it off, during the loan.
  Stopping it at each border would close that gap, but a district that is down would then immobilize players
  elsewhere.
- **Test.** `CatchUpStepsSkipNoZone` and `HandlerBacklogSkipsNoZone` in `DueHandlerTest`, and
  `DistrictStepTest.LentCharacterGetsItsZoneHandlers`.
- **Cost.** A second pass over the online characters per step, in a world with zone handlers. Not measured.
