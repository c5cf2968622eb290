# Source layout

## Problem

Seven source directories had over 50 files, and `scripts/check_includes.js` found 15 cycles between
directories at 0c099263. The history, the backup and the launcher linked the whole log role for its storage code.

## Decision

One script, `scripts/move_sources/move.js`, moves the files, rewrites includes, links and relative paths,
and deletes itself. It derives each split directory's CMake target from that directory's includes, and adds
the cycle check to the linters. The destinations follow the existing include graph, so only one cycle needed
a change of code: the gateway's options left the header of the class that composes it.

| Option | Result |
|---|---|
| Move the `.proto` files to `src/protocol/schema` | Rejected. It would change `protocol/game.pb.h`, which the C++ client installs. Only the codecs move. |
| Keep `LeaderService` with the leader's components | It and `ShardService` include each other, so both go to `src/log/replica`. |
| Precompile the standard, Protobuf, fmt, spdlog and Boost headers | Three files at `-O1`, once each on a busy machine: 6.4, 6.6 and 11.0 s without, and 5.7, 4.8 and 10.9 s with. Not adopted. Generated headers were not tried. |

## Trial on d6334b8d

The moved tree has no cycle. Its simulator wrote the same logs as the unmoved one for seeds 5001 to 5006.
The trial found these faults, which are corrected:

- The script rewrote the Lua operator `".."` in C++ strings as a path.
- Eight programs had got a library only through a directory that is now split.
- Sorting the includes made a call of `make_action` in a test header ambiguous.
- Imports of generated files, and one link in the documentation's test, kept their former paths.
