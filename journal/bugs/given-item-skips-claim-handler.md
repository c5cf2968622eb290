# A given item got the former `on_key_claim`

- **Found by** the model that fixed the scripts, by reading.
- **Symptom.** An item with a pending claim went to a holder whose node had yet to load the scripts that
  made the claim. Their handler never ran.
- **Cause.** Only the first holder saved the version of those scripts.
- **Fix.** The item saves it too, until its last claim ends.
- **Test.** `ScriptOverlapTest.ClaimOfAGivenItemWaitsForTheScriptsThatMadeIt`, which failed before.
- **Cost.** Two more operations per claim of an item.
