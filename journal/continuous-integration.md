# What CI runs, and how long it takes

## Problem

`.ci/run` should take about 15 minutes on 32 cores from an empty ccache, and under 90 on 2 cores.
clang-tidy 14 alone took 39 and 49 CPU seconds on two typical files. For 350 files that extrapolates
to over 4 CPU hours.

All figures are user plus system time on a loaded 32-core VM, from one run each.

## clang-tidy

| Option | `src/log/feed.cpp` | `tests/shard/feed_test.cpp` |
|---|---|---|
| Version 14 | 39 s | 49 s |
| Version 14 without the static analyzer | 16 s | 18 s |
| Version 22 | 31 s | 39 s |
| Version 22 without the analyzer | 8 s | 10 s |
| Version 22, `mode=shallow` | 12 s | 9 s |
| Version 22, a precompiled header, no analyzer | 5 s | 7 s |
| Version 22, a precompiled header, `max-nodes=5000` | 7 s | 8 s |

Chosen: version 22 with `max-nodes=5000` and no precompiled header. The header was expected to remove
most of the time, but saves a third and must match each target's macros. The node limit makes the
analyzer explore fewer paths; it still reported an unchecked `socket` and a possible division by zero.
`.clang-tidy` says why each of the newer checks that is off does not fit.

## Stages

| Stage | CPU seconds |
|---|---|
| Release build, without ccache | 1,800 |
| Release tests (306 s of wall time on 2 cores) | 170 |
| ASan and UBSan, build and tests; some cache hits | 3,960 |
| TSan, build and tests; some cache hits | 1,390 |
| Fuzzer build and runs | 750 |
| Linters | 1,760 |

The sum is 5 minutes on 32 cores, to which the tests of real processes add their waits. A machine with
2 cores runs the release build, the `planted` build and the linters, in an estimated hour. Neither
total was measured from an empty cache on an idle machine.

## Defects that the first whole run found

- ThreadSanitizer implements `vfork` as `fork`. The launcher read its child's error from shared
  memory, and so reported success for a program that could not start. It now uses a pipe.
- The search for a seed that shows `commit_before_replication` had not ended after 3 minutes under
  ASan. Any change to the product moves that seed, so a scripted crash replaces the search.
- The short fuzzer run differed between runs despite its fixed seed, because libFuzzer's traced
  comparisons include addresses. One run found that a checkpoint with `last_counter` 2^32 - 1 aborted
  the replica. The short run no longer traces comparisons, and repeated identically in 6 of 6 runs of
  one target.
- Two tests required the smoke scenario's verdict, which includes the tick rate and view completeness.
  They now require the safety promises, the 5 s limits and the scenario's required criteria. A machine
  that stalls a process for 5 s can still fail them.

## After districts, scripts and operations: 577 files

User plus system time on the same VM at a load average of 60 to 120, one run each.

| Stage | CPU seconds | Source |
|---|---|---|
| `make run` from an empty cache, with the installation of packages | 2,460 | Measured |
| The release tests' build | 1,960 | Measured |
| clang-tidy | 3,650 | Measured |
| ASan and UBSan, TSan and the fuzzer, builds and runs | 13,000 to 15,000 | Estimated: the earlier figures, scaled as the release build grew |

The sum, about 23,000 s, is 12 minutes on 32 cores. The tests of real processes mostly wait, and add an
estimated 2 to 3 minutes to each of three presets, so a cold run should take about 20 minutes. It was
not measured on an idle machine. On 2 cores the release build, its tests, the `planted` tests and the
linters add up to about 90 minutes at these loaded figures, and to about 50 with a warm ccache. So a
small machine now runs only the directories that plant a bug under `planted`.

No header explains the compile time. Of the first 420 objects, 302 include Protobuf, but only 35
spdlog, 12 nlohmann/json and 10 Asio. A precompiled header of Protobuf and the standard library is the
remaining option; it was not tried.

The package test was the longest under ASan, at 385 s, because it compresses the sanitized binary
twice. It and the tutorial's test now run only without sanitizers. The Node and Chromium tests stay
under ASan, since they are the only ones that reach the console's API and the example city's scripts.
TSan gained the console, the HTTP server and the C interface. The TypeScript tests were tried under it
and reported no race, but the 14,000 objects of `districts_test` made a login exceed its 30 s.

### A minimal Debian 12 root

`debootstrap --variant=minbase` with git, make and ca-certificates, Debian's Node 18, no ccache
contents, and 2 cores of the loaded VM. The project's files installed everything else.

| Command | Wall time |
|---|---|
| `make run`, until it printed the addresses | 27 minutes, 1.5 of them for packages |
| `make test` afterwards | 23 minutes to build, and 13 for its 983 tests, which all passed |

### Defects found

- `remove-replica` of the leader could fail with every replica up: the successor refuses a removal
  until enough followers have connected to it. The command now repeats a refused request for 5 s.
  TSan's slowness exposed it.
- The new fuzz seeds and targets found three inputs with valid checksums that aborted a process or
  overflowed: a checkpoint with a session of id 0, a record with a world time that no checkpoint could
  hold, and a backup manifest with an end time near -2^63. After the fixes `checkpoint`, `record`,
  `action`, `to_replica` and `backup` ran for 200 s each, and `world`, `form` and `join_token` for
  240 s, with no finding. `record` made only 3,858 executions in that time.
- TSan reported spdlog's first use from two threads in the bench tests. The guard is inside the
  uninstrumented library, so these tests now create the registry first, as the process tests did.
- Two smoke scenarios missed the 5 s limits under TSan at low priority and a load average of 100, and passed
  at normal priority, where each took 2 to 3 cores. The limits stay; ctest now counts the bench tests
  as two processors.
- Symbol names were missing from the fuzzer's reports, because Debian ships the symbolizer in `llvm-22`.
- A search of four seeds for `unseal_on_timeout` stopped finding it after an unrelated change, as the
  search for `commit_before_replication` had. Scripted faults replace it. Blocking a link was not enough
  to show `outbox_dropped_before_import`, since a block only delays messages; the receiver is now killed.
- Under ASan a restarted console answered 404 for an existing account, in 1 of 2 runs of
  `idempotency_test`. It counted a lag of up to 1,000 entries as current, also while it replayed the log,
  and checked the lag only after the lookup. It now answers 503 until it has reached the first index that
  a replica reported, and looks up again after that check. No test forces this interleaving.

## Flaky tests after the rewrite of the input path

The tests with real processes were repeated up to 12 times at a load average of 60 to 150 on 32 cores, and
run once on 2 of those cores. None failed because of an election or a takeover.

| Failure | Cause | Change |
|---|---|---|
| The smoke test's `gateway_to_client_p50_ms` was -0.0007. | With kernel timestamps a message takes about 20 µs. Each process took its wall clock offset from one pair of readings, and one gateway's median was -28 µs. | The best of 16 pairs. No test forces the interrupt. |
| The console's browser test found the previous member's dialog, in 2 of 3 runs. | The asynchronous `close` event removed it. | It is removed at once; 8 of 8 runs passed. |
| The district audit crashed in 1 of 3 runs. | The operator's 64 actions were pending, so a required one was not sent. | Required actions wait for room. |
| TSan reported a race on a spawn error. | The spawner's thread freed the exception, whose reference count is in uninstrumented libstdc++. | The caller holds the only reference. |
| The smoke scenarios missed the 5 s limits under both sanitizers. | Concurrent runs pin their servers to the same cores. Two runs under TSan on 8 cores got 1.5 and 1.7 cores each, and both failed. | With a sanitizer they run alone. The limits stay. |
| `no_fencing` was caught as a checkpoint difference, not as P4. | The planted bug also keeps a closed session's steps. | The test skips that difference and still requires P4. |

A wrong guess: stalls of 6 s after a gateway's crash under ASan looked like a defect of the switch policy.
The bots' decode lag p99 was 5.6 s: their one thread got 0.17 cores, and it sends before it decodes.

## One job graph and unity builds: 1,400 files

`.ci/run` took 51 minutes. Its stages ran in series, the first failure hid the others, and the tests of real processes
left the cores idle while they waited. The figures are from one run each, on 32 cores at a load average of 30 to 50.

### Compile time

User CPU seconds, at `-O2`:

| Option | Six files of `src/log/feed` | Four of `tests/simulator` |
|---|---|---|
| Library headers precompiled, as before | 40.7 | 48.1 |
| The generated headers too | 31.4 | 38.2 |
| One translation unit | 16.4 | 24.5 |
| Both | 15.5 | 18.9 |

Chosen: both. The objects of a release build fell from 1,404 to 394, and the sum of their wall times from 12,535 to 5,831 s;
the whole build took 3,600 CPU seconds. An edit of one file now costs its group, typically 15 to 20 s instead of 3 to 14.

| Option | Result |
|---|---|
| CMake's `UNITY_BUILD` | Rejected. It includes absolute paths, so checkouts would share no objects, and a new file shifts the batches, which makes unrelated files collide. |
| One group per directory | Rejected. An edit in `tests/simulator` would compile 67 files in series. |
| Groups by a hash of the name | Chosen. 37 files conflicted with another of their group, and are compiled alone. |
| Unity builds only in CI | Rejected. Authors would first see a collision there. |

A file-local name can also hide or overload another without an error. A textual search for such names excluded the
suspect files, and the simulator's logs of nine seeds were identical with and without groups. No check guards new code.

Three faults of sharing ccache appeared:

- ccache hashes the precompiled header, and GCC's differs between two compilations. Checkouts that built it at the same time
  would share no objects, so a lock serializes them.
- A checkout that had an older precompiled header hashed that one too when it built the new one. A second checkout then
  missed 196 of 348 objects. The old file is now removed first.
- An edit between ccache's hashing and the compilation stored the new object under the old key. Waiting for a job slot
  widens that interval, so the compilation now fails instead.

### The graph

| Option | Result |
|---|---|
| Make's job server | Debian's Ninja and ctest don't join it, and a killed job loses its token. File locks also serve several checkouts. |
| One ctest process per preset | Each ends with a few long tests on an idle machine. One process now gets the tests of all presets, with the same cores per test. |
| Background work beside the timing tests | Not tried. Idle priority does not protect caches or a sibling hardware thread. |
| One Clang build for ASan and the fuzzer | Not done. Coverage instrumentation would slow every ASan test in every run, and GCC's sanitizers would no longer check the code. The fuzzer's build now uses idle time. |
| A precompiled header for clang-tidy | Rejected. With groups, it is the only check that finds a missing include. Its passes are cached by the contents of all inputs instead; checking 1,361 cached files takes 12 s on 4 cores. |
| Idle priority for `make affected` | On a machine that others kept busy, clang-tidy took 108 s for three files. It uses `nice`. |

The old commands and the new plan selected the same 4,618 release tests, and the same 675 of TSan's directories. With a
stub project, a fault in each stage failed the run and appeared in the summary, as did a crash, a hang, a missing executable and
a race report of a passing test.

Three scripts whose verdicts depended on the load became `HandlerWaitTest` and `AbandonedDialTest`. Each fails without its fix.
`paused_shard_recovers_slowly.js` is back, because `AbandonedDialTest` does not limit the wait after a pause.

### The first whole run of the job graph

8e465851 took **26.5 minutes** in a fresh clone on 32 idle cores, with most objects and 1,137 of 1,425 clang-tidy results cached, so the 25 minutes are missed. A run from an empty cache was not timed.
The builds ended after 2.5 minutes, and the timing tests after 7.7. The system tests then took 17.7 minutes and the deterministic ones 18.8; one failed test hung for 15 of them. Three of 9,126 cases failed,
from races in two tests, and the summary counted 32 more as failed because their names have an apostrophe.

An earlier run beside other checkouts' builds showed two faults of the graph. The fuzzer's build rewrote the TypeScript client while tests imported it, so the client is now built before them.
And stages at idle priority hold job slots while they wait for a CPU, which starves other checkouts' compilers; that remains.
