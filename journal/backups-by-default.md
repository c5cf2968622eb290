# Backups by default, and in a bucket

## The problem

A launch trial of 0.6.0 took 31 commands for three machines, and started no backup. No metric covered one. A backup
lacked the world files and every secret, so the loss of the console's machine took about 25 improvised commands.
`backup -o s3://…` wrote a local directory named `s3:`. A festival's log grows by 21.5 GB a day, so simply turning the
backup on would have filled the replicas' disk within days.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| How files reach a bucket | The directory is the spool, and two threads upload its immutable files. | An S3 `FileSystem`: it needs renames and locks, and a slow bucket would stop the reader of the log. |
| What the bucket keeps | Its own retention, decided from object names | A mirror of the directory: the local size limit would bound the bucket, and a new machine's empty directory would empty it. Reading the manifests: 60,000 requests for a week. |
| Large files | One object per 4 MiB, with its index and the count in its name | Multipart uploads: interrupted ones are invisible and cost money, and a restart needs their ids. |
| Two writers | Each process has its own names, and a restore refuses an ambiguous bucket. | A lock object: Garage 2.2 ignores `If-None-Match: *`. |
| Order of uploads | An increment only after the file that it continues; the newest such file first; full files on their own thread | One queue: the daily full file would hold back the increments, and after an outage the newest records would come last. |
| Encryption | AES-256-GCM per object, with the name as associated data, and the key's hash as the first path segment | The server's encryption, whose operator has the key. Without the hash, a wrong key would look like damage. |
| Secrets | A separate object, which only the bucket has | Blocks in the backup files, which are plaintext in the directory |
| World files | Blocks in the full files, and in an increment when they change | One current copy: after `restore --at`, `up` would apply the very script that the restore undoes. |
| The former configuration | Only with `--with-configuration` | By default: a rehearsal would call the real webhooks, and write to the real bucket. |
| The age | The backup reports to the leader of shard 0, which keeps that in memory. | A file, which only one machine sees. A log record, which needs a rule and a checkpoint field for a value that is repeated each second. |
| XML | Expat, without document types and with a bounded depth | Boost's property tree, whose parser recurses |

libcurl 7.88 signs correctly only if the caller sets `x-amz-content-sha256`, sorts and encodes the query, and encodes the
key. An earlier trial with the `curl` program had shown that, and had ruled out SeaweedFS 4.18 as a test server, because
it accepted a body with a wrong hash.

## Measurements

`bench/features/bucket.js`, with the default interval and 20 trading players. Each column is one run on three vCPUs that
other builds and tests shared, with the S3 server on loopback, so no figure includes a network.

| | 20,000 records, 1 shard, Garage | 1,000,000 records, 2 shards, MinIO |
|---|---|---|
| Size of a full file | 1.3 MB | 80 MB |
| Single backup to a file | 2.6 s | 4.8 s |
| First upload, until `status` shows it; that includes up to 2 s of polling | 2.0 s | 3.0 s |
| Restore from the directory | 0.5 s | 4.2 s |
| Restore from the bucket | 0.4 s | 3.6 s |
| Changes lost at the worst moment of a minute (required 15 s) | 10.2 s | 10.4 s |
| Changes lost when the city was deleted | 6.6 s | 6.2 s |

Both restored cities had exact totals of money and items. The worst moment is the time from the end of one increment to
the completed upload of the next.

A separate run on each server wrote an increment every 0.1 s, while its bucket hung for 130 s and then answered with a
delay of 3 s for 60 s. One player confirmed 6.7 trades a second before, 6.3 during the hang, and 6.7 with the delay. The
longest gap during the hang was 0.8 s, beside the large import above on the same CPUs. The backlog of 1,700 increments took
27 to 28 s, and a restore through TLS read a listing of three pages.

## What went wrong

- `up` dealt the backup to a shard like a simulation node, so it failed with two shards. Only the test with MinIO has two.
- `up` starts the backup beside the console. The backup decided once, at its start, whether the machine has an erasure
  list, so a new city's bucket sometimes lacked it.
- A chain ended at a quarter of `max_size`. On a volume with less room, the newest chain took all of it, and the backup
  paused for good, since that chain is never removed. The limit now also follows the volume.
- An upload's error ended with any step that did not fail, also one without a request. So `status` showed no error just
  after the size limit had removed the failing file. The slower build with TSan exposed that.
- A damaged local erasure list stopped every upload, and each refused request listed the whole bucket again.

## Limits

- After a restart of the backup, the bucket gets nothing new until the first full file is uploaded, because a new process
  does not continue the former chain. With a history of gigabytes that takes minutes.
- The increments of one chain are uploaded one at a time, so a bucket whose requests take longer than the interval falls
  behind.
- Nothing was run against Amazon S3, or any server beyond loopback.
