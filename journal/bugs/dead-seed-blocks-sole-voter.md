# A dead seed blocks a sole voter

- **Finder.** An independent model tester of the recovery fixes. It was a regression of a96386d and b622114.
- **Symptom.** A sole voter restarted with two future members in `--replicas`. One connected and was killed after 3 s.
  No leader was elected in 30 s.
- **Cause.** Each established connection made its seed pending until the next grant. If both ends had dialled, the loss of
  one connection reported the other as established, so a seed that had granted its pre-vote became pending as it died.
- **Fix.** A seed with a grant does not become pending, and its grant holds for the repetitions of the pre-vote.
  A timeout for pending seeds would be unsafe: a refusal is silent, so it would elect an outdated disk.
- **Test.** `ReplicaPeersTest.SoleVoterDoesNotAwaitASeedThatStoppedAfterItsPreVote` failed for 3 of its 8 random seeds.
- **Cost.** A seed that grants, and then restarts on a newer disk during the same pre-vote, is not asked again.
  A seed that stops between its handshake and its grant is still awaited, and the log names the remedy.
