# Bounding the history

## Problem

Two runs of 40 s on a loaded machine, so only the bytes count:

| Load | 0.2.0 | Now |
|---|---|---|
| One player calls a failing action 10 times a second with 16,000 control characters | 97,900 bytes per entry, 3.3 GiB an hour | 1,090 bytes per entry, 37 MiB an hour, up to the limit of 64 MiB |
| 1,000 timers fail at 20 Hz, each error saved | 208 MiB after 40 s, growing | 61.7 MiB after 20 s, 61.9 MiB after 40 s |

JSON writes a control character as 6 bytes, and every entry of a transaction has a copy of its arguments.
The directory's size misleads at first: it still grew by 1.6 MiB in 10 s, but nearly all of that is the
write-ahead log, which is reused at 32 MiB. The first row uses `page_count`.

## Options

| Option | Result |
|---|---|
| A rate limit on writing | Drops new events, which webhooks and the console's outcomes need |
| One size limit, oldest first | One player flushes everybody's chat |
| A limit per player | A player erases its own chat by flooding another action. 1,000 props are 1,000 actors. |
| **A limit per player and name; other actors share one group per name; a total that takes from the largest group** | Chosen |
| Also strip old transfers' arguments later | Not built: I expected SQLite not to free a page for a shrunken row. They are cut to 256 bytes when written. |

A bag's move writes one index row per item inside, up to thousands. Those rows are charged like events.
The transfer and its parties' rows stay, so transfers still grow the file with time, by a bounded size each.

Events of a migrated database are not charged, so an upgrade drops nothing. Dropping the last row would
let SQLite reuse its sequence, so the last sequence has its own table.

A page of 100 such entries was also 10 MB, which a receiver with a body limit would refuse for good.
Pages now end at a byte limit.
