# The game page in a deployed city

**Problem.** A model tried release 0.6.0 as a community's operator, and found no game to give players. The page was 404
once a gateway had a public name. Its own panels, model and touch controls took 116 lines in a fork of 3,600.

## Where the files live

| Option | Verdict |
|---|---|
| A directory on each gateway | Rejected: gateways have no disk state, and an edit would need a copy to every machine. |
| A separate web server | Rejected: a further process and certificate, and its files could disagree with the types. |
| One archive in the log | Rejected: an edit moves every later chunk boundary, so it would upload nearly everything. |
| One asset per file in the log | **Chosen.** Upload, copies between districts, checkpoints and backups are those of levels. |

The cost is the log's pace of 64 chunks per second, whatever their size. With 2,000 icons and 64 MiB in two districts
(`bench/typescript/client_downloads.js`, one run), the first `apply` took 81 s, and an edit of one script 0.7 s. A new
gateway served the scripts after 1.2 s, because it loads them first, and everything after 40 s. Pacing by bytes would cut
both long times, and was not tried.

The definition gained a field that no stored record has, so the rules version stayed. Clients get only the directory's
hash: the list of 2,048 files would add about 140 KB to each login and gateway switch.

## URLs

A name such as `HASH.js` breaks relative imports. An import map repairs that, but can't change a module that has been
resolved, so an edit would need a reload. Scripts and style sheets are therefore served below the hash of the whole
directory, which gives each version a new module graph. Models, icons and sounds are below their own hash, and stay cached.

A browser never repeats a failed import. The page first fetches every script with retries, and then imports from the
cache. For the same reason the page's requests don't share the limit of 256 level downloads.

Gateways compress with Protobuf's gzip stream, which needed no new library. The page's files share connections, since
each new one costs a TLS handshake on the threads that logins use. Beside 32 downloads at the limit of 400 Mbit/s, over
loopback without TLS, an action's result took 27 to 31 ms (p99 55 to 56), against 28 to 32 ms (p99 53 to 56) without
them; three alternating runs of 200 actions on three shared vCPUs.

## The API

Panels are functions that the page calls 20 times per second, and Preact applies the difference. That replaced the page's
own DOM patcher and its signatures of each list. A registry keeps every entry with an id, so removing a broken or edited
script restores what it had replaced. Running scripts in a frame or a worker would survive an endless loop, but every
read of the view would become a message; it was not built.

`/phone` failed beside a wall because the page sent a target that the action ignores. A retry without the target was
rejected: `/heal` would then heal its caller. The definition now lists the handlers with fewer than three parameters.

## Animation

A three.js mixer and skeleton per figure would update 23,000 joints per frame in a plaza of 400, so it was not tried. The
page samples each clip once into a texture of joint matrices, and a figure is 20 floats of an instanced draw. Clothing is
another such texture over the wearer's joints. The costs are 60 samples per second without interpolation, and no morph targets.

`bench/typescript/play_crowd.js` divides the script time of the page's thread by its frames. Chromium drew in software on
three shared vCPUs, at 7 to 19 frames per second, so each frame also bears up to three network frames and panel updates.

| 400 NPCs with name tags | Script per frame, three runs |
|---|---|
| Models, first version, under the profiler | 7.2, 8.3, 7.9 ms |
| Models, without the profiler; at most 32 name tags, one `Intl.NumberFormat`, no `TypedArray.set` from an array | 3.9, 3.4, 2.7 ms |
| Built-in figures | 3.2, 2.9, 3.1 ms |

The three changes and the profiler's cost were not measured separately. No GPU and no real phone was tried.
