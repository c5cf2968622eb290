# A lost import blocked a message route

- **Found by** an independent model tester of sessions.
- **Symptom.** Every later payment on the route was debited and never arrived.
- **Cause.** The destination waited for a sequence that the source had released.
- **Fix.** `Import.outbox_position` names the preceding entry that is still in the outbox. A log reader would also have
  waited without a limit for the import of that release, so `Release.destination_term` ends the wait at the recovery.
- **Tests.** `ForcedRecoveryTest.PaymentArrivesAfterTheDestinationLostAMessage`,
  `CityStateTest.ReleaseOfALostImportWaitsOnlyForTheRecovery`.
- **Cost.** A few bytes per import and release, and one scan of a route's sealed groups per second.
