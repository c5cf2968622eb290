# An object could be put into an undefined instance

- **Found by** an independent model tester who followed earlier leads.
- **Symptom.** A mistyped instance id left a player alone in an empty space.
- **Cause.** Only names were looked up.
- **Fix.** The privileged and staff teleports, that of scripts, and the pose and destination of a new object refuse
  it. An object that an earlier release put there can still be moved within it, and existing portals keep working.
- **Test.** `InstanceTest`. Three tests that teleported to an undefined instance now use a defined one.
- **Cost.** A script that computes instance ids needs a definition of each.
  A tester showed such a script working under 0.3.0. That manual said "an id or a name", and gave ids only to defined
  instances. A computed id and a mistyped one are the same call, so the refusal stays, with an upgrade step.
