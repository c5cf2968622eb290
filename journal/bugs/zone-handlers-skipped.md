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
- **Takeover.** Those poses were lost if the node failed during the loan. The first 256 at which the zones change are now
  also saved in the server section, which a lent root may update (`LentCharacterGetsItsZoneHandlersAfterATakeover`).
- **Test.** `CatchUpStepsSkipNoZone` and `HandlerBacklogSkipsNoZone` in `DueHandlerTest`, and
  `DistrictStepTest.LentCharacterGetsItsZoneHandlers`.
- **Cost.** A second pass over the online characters per step, in a world with zone handlers. Not measured.
