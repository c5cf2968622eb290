# The cost of applying a movement row

**Problem.** In the first festival runs each follower used a quarter of a core to apply 1.06M rows
per second, about 240 ns per row, and the leader spread the batches of one slot over 13 ms. The plan
had assumed 2 to 6 ns, a figure measured with warm caches. Here each replica touches 60,000 objects
once per 50 ms in cell order, which is random in memory, and other processes evict them in between.

**Roofline.** A loop that only increments two words in each of 60,000 elements of 128 bytes, once per
50 ms, took 20 to 30 ns per element in random order and 11 to 22 ns in sequence. Huge pages changed
nothing (20 against 23 ns), and neither did 64-byte elements in random order.

**Runs.** `apply_benchmark`, cold caches, ns per row, variants alternated. The 32-core VM had a load
average of 70 to 100, so only large differences mean anything.

| Variant | Runs |
|---|---|
| Hash lookup of all rows, prefetch all objects at once, check pass, apply pass | 188, 104, 166 |
| The same with the paged id index | 107, 140, 177 |
| One pass with an undo log, rolling prefetch in an ordinary inline function | 216, 159, 216 |
| The same with `always_inline` on that function (kept) | 43, 65, 58 |
| The kept variant, measured again | 55, 61, 65, 82, 55 |
| Hot fields moved into one aligned cache line (not kept) | 60, 48, 53, 68, 70 |

**Wrong guesses.**

- Prefetching a whole batch at once does little. Probably the requests beyond the core's outstanding
  misses are dropped; this was not verified.
- The single pass first looked slower than three. GCC 12 had classified the function that only
  prefetches as free of effects, and deleted the call; the binary had three `prefetch` instructions
  fewer.
- The paged index shows no gain by itself within this noise. It stays because it takes 4 bytes per
  clustered id where the hash table took at least 17.
- One cache line per object gained nothing, as the roofline loop had predicted.

The single pass writes before the batch is known to be valid. A row is two additions and two
overwrites, so the undo log needs only the old tick and heading.

[Motion blocks](motion-blocks.md) have since replaced this loop in the log.

**Left.** Keeping the array in cell order would approach the sequential figure. Objects drift out of
their cells within a minute, so it needs a periodic reordering, and callers keep parallel arrays by
index. It could save about 0.03 core per replica.
