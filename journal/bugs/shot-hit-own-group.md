# A shot hit the shooter's own group

- **Found by** a model tester in a browser.
- **Symptom.** A carried B, who carried C, and each shot of A hit C.
- **Cause.** The libraries skipped only the objects with the shooter's parent.
- **Fix.** All three skip the group that the links form.
- **Test.** `fixed/clients/shot_hits_own_group.js`.
