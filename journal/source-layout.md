# Source layout

## Problem

Seven source directories had over 50 files, and `scripts/check_includes.js` found 15 cycles between
directories at 0c099263. The history, the backup and the launcher linked the whole log role for its storage code.

## Decision

Commit 574249b6 is the output of one script, `scripts/move_sources/move.js` in its parent. It moved the files, rewrote includes, links and relative paths,
and deleted itself. It derived each split directory's CMake target from that directory's includes, and added
the cycle check to the linters. The destinations follow the existing include graph, so only one cycle needed
a change of code: the gateway's options left the header of the class that composes it.

| Option | Result |
|---|---|
| Move the `.proto` files to `src/protocol/schema` | Rejected. It would change `protocol/game.pb.h`, which the C++ client installs. Only the codecs move. |
| Keep `LeaderService` with the leader's components | It and `ShardService` include each other, so both go to `src/log/replica`. |
| Precompile the standard, Protobuf, fmt, spdlog and Boost headers | A first trial on three files at `-O1` showed little: 6.4, 6.6 and 11.0 s without, and 5.7, 4.8 and 10.9 s with. |
| The same with GoogleMock, at `-O2` | Adopted. `creation_gate_test.cpp` took 7.4 instead of 13.5 CPU-seconds, once on a busy machine. Parsing is over half of that file's time, and `-O0` saved little. |

## Trial on d6334b8d

The moved tree has no cycle. Its simulator wrote the same logs as the unmoved one for seeds 5001 to 5006.
The trial found these faults, which are corrected:

- The script rewrote the Lua operator `".."` in C++ strings as a path.
- Eight programs had got a library only through a directory that is now split.
- Sorting the includes made a call of `make_action` in a test header ambiguous.
- Imports of generated files, and one link in the documentation's test, kept their former paths.
