# Script sandbox

## Problem

A handler must be a transaction. Anything that it leaves in the Lua state would survive a rollback,
be lost in a failover, and differ between nodes. It must also end in bounded time, and do the same
in each run of the simulator. Forbidding global writes covers only the most obvious of these.

## State between handlers

| Option | Objection |
|---|---|
| A new state, or a new run of the scripts, per handler | Costs the whole load per action, and hides the mistake: a counter silently stays 0. Not timed. |
| Compare all tables with a snapshot after each handler | Linear in the world's configuration tables, and the error has no line. Not timed. |
| Freeze tables, and check upvalues after each handler (chosen) | Frozen tables need their own `pairs`, `next` and metatable functions. |

A table is frozen in place: its entries move to a hidden table behind a guard metatable, so existing
references stay valid. The usual class idiom breaks on that, because Lua reads metamethods raw and
a frozen class is empty. So `setmetatable` installs the hidden table, and `getmetatable` maps it
back. A script's own `__index` function would receive the hidden, writable table as `self`, so it is
wrapped. `gmatch` and `pairs` iterators hold a position, so keeping one is a load error.

Lua has no hook for upvalue writes. The first version compared every upvalue after every handler,
on the guess of 10 ns each. In `script_benchmark`, 1,000 upvalues took a trade from 27 to 103 µs
(one run, busy machine). Now only the upvalues of functions whose bytecode has `OP_SETUPVAL` are
compared, which correct scripts rarely have: 13.5 to 14.3 µs alone and 15.8 to 17.8 µs among 1,000
(three runs, a quieter moment). The scan needs no parser of the dump format, since a false positive
only adds a check.

## Time

The count hook sees only bytecode. Each of these runs for minutes or more inside one instruction:
`(''):rep(1 << 60)`, `table.move` over a huge range, `table.insert` under a lying `__len`, and a
pattern with many `*`. A real-time limit would make a paused process fail correct handlers, and is
not reproducible. So library calls are charged before they run.

For patterns, a bound from the number of quantifiers refuses `^(%S+)%s+(.-)%s*$` on a chat line.
Replacing the matcher means rewriting captures and `gsub` too. A dry run that only counts the same
backtracking keeps Lua's results and messages, at twice the matching time.

Memory is limited by bytes allocated, not bytes live, so the verdict doesn't depend on when the
collector ran. Strings are limited to 64 KiB, because comparing two is one instruction. A loop of
such comparisons is the slowest handler that we know of; it has not been timed.

## Determinism

Lua seeds its string hash from addresses and the time, and `table.sort` takes pivots from the clock.
Debian's library can't be rebuilt with a fixed seed. `pairs` sorts its keys, `sort` is a merge sort
in Lua, which also makes its cost count, and `tostring` shows no address.

## pcall

Removing `pcall` was the simplest way to keep it from preserving half an operation, but "pay, or
else do this" is common. It is now a savepoint. The store's editor can only undo everything, so a
rollback undoes all and applies the kept operations again, charged per operation. A limit or a rerun
sets a flag that every later charge raises again.

## Table fields

Returning a copy makes `table.insert(player.fields.list, x)` a silent no-op. Returning a frozen copy
breaks read, modify, assign. The table instead stays bound to its field and is saved at the end, and
before anything that copies or compares whole objects. One invalid UTF-8 byte in a saved string
would make Protobuf refuse the whole section, which then reads as empty, so every string is checked.

## Objects

An object is a light userdata whose address is its id: no allocation, and equality and table keys
work without interning.

## The budget did not bound the time

That loop was timed later, on real processes. `a < b` on two strings of 65,000 zero bytes is one
instruction and one `strcoll` per byte. The node was taken over, its successor ran the same unsaved
action, and no result came.

| Option | Verdict |
|---|---|
| Charge each slow instruction | The hook can't see operands. From reading Lua's source, there are more: `...` with many values, colliding table keys, `next` over emptied tables, long `__index` chains. |
| Shorter strings | Fixes one of those. |
| A real-time limit | A paused or preempted process fails correct handlers. |
| **Thread CPU time, read only after 5 ms of real time** | Ordinary handlers make no system call, and the instruction budget still decides for them. The loop ends after 155 ms. |

The hook now runs every 100 instructions instead of 1,000, which would have been 0.25 s of that loop.
The verdict of a handler near 100 ms depends on the machine; only a simulator run with such a handler
would not repeat.

The limit alone fixed one action, and not 60 pipelined ones: none had a result after 25 s, because a
node ran its whole queue before it sent anything. Now actions and login handlers yield after 50 ms,
and characters take turns. The 60 finished in 7.9 s, and a bystander's action waited at most 521 ms
(one run, busy machine). `runaway_script_test.js` times out after 180 s without these changes.

## Costs that can't be known before a call

`table.insert` was charged by `__len`, and then called `__len` again, which could answer 2^60. The
same kind: `table.concat` with an explicit range and a C function as `__index`, and `table.move`,
`table.unpack` or `gsub` over a long `__index` chain. Writing these functions in Lua would count every
step, but multiply the cost of ordinary calls. Instead a table with a metatable is passed as a proxy
that charges per access, and every charge checks the CPU time, not only the hook.

From reading Lua's source: after an abort it still calls each pending `__close` function, for up to
100 slow instructions each. Those calls are now skipped.

`next` searched all keys at each call, so a traversal of about 700 keys used the whole budget. It now
sorts once per traversal. `next(t)` alone still examines every key of a writable table, because Lua
reports no writes by which a least key could be kept.

## Loading

A load of 1.7 s on the node's only thread outlasted the failure timeout. A lower limit would refuse
worlds that work today, and a load can't yield inside `require` or a metamethod that a library calls.
It now runs on another thread while the previous version serves. For a new session, the first design
queued its grants until the load had ended. Not granting it anything is simpler, and stops nobody: the
heartbeat says that it is loading. Nodes also get 15 times the CPU limit of `validate`, since a slower
machine would otherwise refuse every action.
