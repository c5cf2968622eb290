# After an upgrade, an edit that 0.5.0 had interrupted blocked queries

- **Found by** an independent model tester of upgrades.
- **Symptom.** An `apply` of over 512 KiB was interrupted under 0.5.0. After the upgrade, every query of its placed type ended as `unavailable`.
- **Cause.** A query now waits for `on_create`, which waits for the edit's last placement. The city completes an interrupted edit from the
  changes that its definition names, and one of 0.5.0 names none.
- **No fix in the servers.** Only the world files have the remaining placements. Running `on_create` without them would break its promise, and
  answering without it is the wrong answer that 0.5.0 gave. So `apply` is an upgrade step in the changelog.
- **Tests.** None in CI, which has no program of 0.5.0. The tester's control, which repeats `apply` before the upgrade, passes.
