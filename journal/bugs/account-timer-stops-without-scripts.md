# An account's timer stopped after a definition without scripts

- **Found by** an independent model tester of scripts and world files.
- **Symptom.** The scripts were removed and restored 5 s later. An account's repeating timer never fired again.
- **Cause.** Without scripts the node queues no timers, so the account became dormant, and no reload wakes one.
- **Fix.** The account counts among the roots that wait for later scripts, which stay live.
- **Test.** `ScriptFailureTest.AccountTimerContinuesAfterADefinitionWithoutScripts`.
- **Cost.** A world without scripts now also parses the server section of each changed root.
