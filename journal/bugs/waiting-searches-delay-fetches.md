# Waiting searches delayed other fetches

- **Found by** an independent model tester of the fixes to waiting handlers.
- **Symptom.** With 6,000 searching timers and a district down, a handler that fetched a local record waited 20 s.
- **Cause.** Searches took the 256 slots for fetches, for 1 s each, oldest first.
- **Fix.** Searches and conditions take no slot. Fetches from a stopped district had the same effect, so the slots now
  go to the oldest and the newest job in turn.
- **Tests.** `fixed/handlers/waiting_searches_delay_other_fetches` and
  `WaitingHandlerTest.NewFetchPassesABacklogOfUnansweredOnes`.
- **Cost.** None measured.
