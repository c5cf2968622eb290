# A starting replica ignored `SIGTERM`

- **Found by** an independent model tester of the fixes to the operator's tools.
- **Symptom.** On a hung disk it never exited.
- **Cause.** The event loop had taken the signals, but ran only after the start's syncs.
- **Fix.** Until a server is constructed, a termination signal exits at once with 0. Its files are consistent at every instant.
- **Related.** The exit after 10 s blamed the disk for any long job. It now does so only if one call has lasted that long.
- **Test.** `fixed/replicas/starting_replica_ignores_sigterm.js`, and `fixed/replicas/stalled_archive_blocks_replica.js --slow-shutdown`.
- **Cost.** Two mutex acquisitions and an allocation per system call on a file; not measured.
