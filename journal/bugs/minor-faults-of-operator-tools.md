# Four minor faults of the operator's tools

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** After a renewal of the console's certificate, the local `nimbara staff` failed. A login link had the
  host `0.0.0.0`. `remove-replica` waited 30 s while another shard was down. The gateway's unit needs `kill`, which
  the package did not depend on.
- **Cause.** The command pinned the certificate's file, not the served certificate; the link used the listen
  address; the search for the member awaited every shard.
- **Fix.** The console saves a copy of its certificate; the link has the placeholder `CONSOLE_HOST`; the search
  first tries for 1 s; the package depends on procps.
- **Test.** `fixed/console/local_console_access.js` and `fixed/replicas/removal_waits_for_other_shard.js`; none for the package.
- **Cost.** None.
