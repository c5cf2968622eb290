# Timings of the features of 0.5.0

The question was whether any new feature costs more than its input explains, through any interface. One did: an erasure
took 20 ms for each object. Nothing grew clearly faster than its input.

## Method

```sh
node bench/features/data.js 1    # Also players.js, world.js and returns.js; the scale 10 is the large input
SHARD_COUNT=4 node bench/features/data.js 10
```

**All figures are from a busy machine:** a 32-core Xeon VM with a load average of 50 to 80. The caller and the whole city
(3 replicas and a node per shard, a gateway and the console) shared 4 of its cores with idle-priority compilers. The code is
de70d6dd. The figures are seconds, and the medians of three runs, with the worst in parentheses; those of 4 shards are
one run. CPU is the sum over the caller and the servers, in ticks of 10 ms, without Chromium. Waits poll every 50 ms. The inputs
were written before any result was known, except that the erased user's texts were then fixed at 2.5% of all.

C and C++ were timed only for characters, logins and world fields. In the other client features, the libraries only carry a script's action.

## Data

The small input has 2,000 characters with 10,000 stacks in CSV, and 20,000 indexed records with 1,000 vehicles in JSON Lines.
A few characters own most of them.

| Interface | Operation | Small: wall (worst) | CPU | Large: wall (worst) | CPU | Large, 4 shards: wall |
|---|---|---|---|---|---|---|
| CLI | `import --dry-run`, CSV | 0.16 (0.16) | 0.23 | 1.17 (1.51) | 1.25 | 1.04 |
| CLI | `import`, CSV | 0.37 (0.42) | 0.58 | 3.65 (3.79) | 6.47 | 3.06 |
| CLI | `import --dry-run`, JSON Lines | 0.27 (0.32) | 0.38 | 2.85 (2.92) | 3.12 | 2.52 |
| CLI | `import`, JSON Lines | 1.20 (1.26) | 1.66 | 12.18 (14.69) | 17.41 | 10.70 |
| CLI | `import`, repetition of both | 0.37 (0.38) | 0.41 | 3.74 (3.86) | 3.89 | 3.46 |
| CLI | `export` | 0.48 (0.49) | 0.37 | 2.84 (2.94) | 2.90 | 2.43 |
| Lua, TypeScript | `query_index`, 50 pages of 100 in sequence | 2.49 (2.52) | 0.47 | 2.49 (3.33) | 0.48 | 2.50 |
| CLI, Lua | `apply` of a new index, until its first page | 1.77 (1.79) | 0.80 | 10.81 (11.01) | 7.01 | 9.78 |
| HTTP | `search` for an account | 0.01 (0.01) | 0.02 | 0.02 (0.02) | 0.02 | 0.01 |
| CLI | `backup` | 2.42 (2.69) | 0.41 | 1.96 (4.32) | 0.97 | 4.37 |
| HTTP | `erase`, about 20 texts | 0.68 (0.74) | 0.23 | 1.43 (1.44) | 0.90 | 1.46 |
| CLI | `staff erase`, 500 or 5,000 texts | 1.66 (2.30) | 0.95 | 9.74 (18.61) | 8.36 | 16.19 |
| CLI | `restore` | 0.47 (0.64) | 0.25 | 2.30 (2.65) | 1.97 | 2.70 |
| CLI | `restore --shard-count 4` | 0.95 (0.96) | 0.63 | 5.24 (6.41) | 4.58 | 5.59 |
| CLI | `restore --from-replicas` | 2.11 (2.16) | 1.93 | 16.06 (21.09) | 15.85 | 17.23 |

## Players

The small input has 100 players, far enough apart to see few others. Most of the CPU time is that of the clients.

| Interface | Operation | Small: wall (worst) | CPU | Large: wall (worst) | CPU | Large, 4 shards: wall |
|---|---|---|---|---|---|---|
|  | Idle for 1 s | 1.00 (1.00) | 0.22 | 1.00 (1.00) | 0.56 | 1.00 |
| TypeScript | `createCharacter`, all users at once | 0.19 (0.20) | 0.28 | 1.03 (1.20) | 1.69 | 1.03 |
| TypeScript | `listCharacters`, all users at once | 0.10 (0.12) | 0.20 | 0.52 (0.63) | 1.07 | 0.55 |
| TypeScript | `createCharacter`, 10 in sequence | 0.61 (0.61) | 0.10 | 0.60 (0.60) | 0.10 | 0.60 |
| TypeScript | Login of all, below the cap | 0.13 (0.16) | 0.19 | 0.64 (0.66) | 1.22 | 0.88 |
| Lua | `list_online_players`, all pages | 0.02 (0.03) | 0.01 | 0.47 (0.48) | 0.29 | 0.47 |
| Lua | The same, of a channel | 0.05 (0.06) | 0.01 | 0.50 (0.50) | 0.31 | 0.50 |
| HTTP | `players` | 0.01 (0.01) | 0.00 | 0.02 (0.02) | 0.02 | 0.02 |
| CLI | `staff players` | 0.03 (0.03) | 0.02 | 0.05 (0.06) | 0.06 | 0.06 |
| Page | Players | 0.16 (0.19) | 0.05 | 0.20 (0.31) | 0.11 | 0.25 |
| Lua | `send_channel_message`, until every client has its effect | 0.08 (0.12) | 0.04 | 0.21 (0.21) | 0.30 | 0.28 |
| Lua | `set_world_field`, until every client has it | 0.06 (0.11) | 0.05 | 0.12 (0.13) | 0.20 | 0.12 |
| TypeScript | Queue: as many logins again, until each has a position | 0.07 (0.14) | 0.15 | 0.43 (0.70) | 0.82 | 0.63 |
| TypeScript | Queue: 10 logouts and admissions in sequence | 1.06 (1.09) | 0.23 | 1.23 (1.27) | 0.91 | 1.26 |
| CLI, TypeScript | Queue: `apply` of a higher cap, until it is empty | 0.29 (0.30) | 0.21 | 0.79 (1.02) | 1.54 | 0.80 |
| C, over C++ | A new character, its login, and a change of a world field | 0.11 (0.12) | 0.06 | 0.16 (0.17) | 0.21 | 0.18 |

## World files

The small input has 20 features with 100 handlers, 10 tests, and 5,000 placements, of which a fifth have items and an `on_create`.

| Interface | Operation | Small: wall (worst) | CPU | Large: wall (worst) | CPU | Large, 4 shards: wall |
|---|---|---|---|---|---|---|
| CLI | `apply` of the features | 0.23 (0.24) | 0.16 | 0.25 (0.31) | 0.21 | 0.40 |
| CLI | `test`, before the placements | 0.08 (0.11) | 0.11 | 1.50 (1.67) | 1.60 | 1.56 |
| CLI | `profile` | 0.06 (0.06) | 0.07 | 0.05 (0.06) | 0.06 | 0.08 |
| CLI | `validate` with the placements | 0.06 (0.07) | 0.07 | 0.58 (0.61) | 0.62 | 0.55 |
| CLI | `apply` of the placements | 0.35 (0.41) | 0.34 | 2.05 (2.35) | 3.44 | 2.80 |
| CLI | `apply`, unchanged | 0.26 (0.31) | 0.15 | 0.94 (1.11) | 0.97 | 0.99 |
| CLI | `apply`, one more placement | 0.31 (0.36) | 0.16 | 1.09 (1.28) | 1.09 | 1.08 |
| CLI | `apply`, an edited script | 0.31 (0.34) | 0.17 | 1.24 (1.26) | 1.21 | 1.10 |
| CLI | `test`, one test with the placements | 0.15 (0.19) | 0.17 | 1.95 (2.17) | 2.10 | 2.33 |
| CLI | The same with `advance_clock` of 60 or 600 s | 0.31 (0.33) | 0.34 | 3.10 (3.74) | 3.35 | 3.34 |

## Returns

The small input has 2,000 transfers of units among 20 players after the theft.

| Interface | Operation | Small: wall (worst) | CPU | Large: wall (worst) | CPU |
|---|---|---|---|---|---|
| HTTP | `history`, 100 entries | 0.01 (0.01) | 0.01 | 0.01 (0.01) | 0.00 |
| HTTP | `trace` | 0.00 (0.01) | 0.01 | 0.15 (0.15) | 0.16 |
| CLI | `staff trace` | 0.03 (0.03) | 0.03 | 0.15 (0.17) | 0.17 |
| Page | From **Return…** to the preview | 0.09 (0.11) | 0.04 | 0.25 (0.26) | 0.17 |
| HTTP | `trace` and `return` | 0.39 (0.41) | 0.09 | 0.49 (0.49) | 0.29 |

With 80,000 transfers `trace` took 0.59 s, and with 200,000, past its limit of 100,000 entries, 0.96 s (one run each).

## The erasure

The console paused 20 ms after each object's command, to stay "below the gateway's rate limit". That limit is 10,000 actions per second for
its token. It now keeps up to 48 of its 64 actions in flight instead, so other staff commands still find room.

| Texts | With the pause | With the window |
|---|---|---|
| 500, alternately | 11.8, 11.7, 12.4 | 1.7, 2.3, 1.2 |
| 5,000 | 109.5 | 9.7, 18.6, 7.7 |

Each object still costs a row of the staff log with three synced commits, which probably explains the spread on a shared disk. One command for many objects
would remove that, but changes the protocol, and was not built.

## Gaps that remain

| Gap | Cause | Why it stays |
|---|---|---|
| `restore --from-replicas` takes 7 times as long as `restore`. | It replays the retained log of every replica, as `dump` does, and then keeps the newest. | The retained log bounds it, and the replay also verifies each copy. |
| An imported record with one index costs each replica about 18 µs. | A profile of the replay has half of it in single insertions and lookups in packed pages. | It is linear. Bulk insertion would change the apply path. |
| `test` costs the number of tests times the size of the world. | Each test creates its own city, with every placement. | That isolates the tests. A copy of the initial city was not tried. |
| A page of a query takes 50 ms in sequence. | An action's result waits for the next step. | One action can read several pages. |
| A backup of a small city takes 2.4 s. | It waits for the history, which writes movement every 5 s. | It does not grow. |
