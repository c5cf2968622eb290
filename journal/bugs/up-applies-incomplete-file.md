# `up` applied a file that was still being written

**Found by** an independent model tester of the operator's tools.

**How it showed.** With 400 ms between the writes of one save, an empty script ran as a version of its own, and 8
or 9 of 38 confirmed deposits were never credited. A placement that was cut before its `balance` line was created
with balance 0.

**Cause.** Equal sizes and modification times at two polls, 100 ms apart, counted as a finished save. `apply` had
no check.

**Fix.** Each file is read under a read lease. The kernel refuses the lease while the file has a writer, and delays
a new writer until the read ends. `up` waits for the writer, and `apply` and `validate` wait up to 10 s.

`IN_CLOSE_WRITE` was rejected: it misses a writer that precedes the watch, as in a new directory, at the start of
`up`, and in every `apply`.

A lease is unavailable for another user's file without `CAP_LEASE`, and proves nothing on a network file system.
There a file must be unchanged for 2 s. A running `up` also follows the opens, writes and closes of such files with
inotify (`fixed/world_edits/up_applies_stalled_save_of_another_user`).

**Given up** for a writer that precedes the reader, or is on another machine. Without a lease, the kernel shows an open
descriptor only to its owner, and a file that is cut between two lines is a valid file. So the reader sees the same as
for a finished save. A probe as `nobody` compared a root's file before and after its writer's `close`. A lease and `execve`, which
would report `ETXTBSY`, failed with `EACCES` both times. `flock` and `lockf` succeeded both times, and the size and the times were equal. So the two
states need opposite answers and look the same, and no longer wait helps, because a writer may pause for any time.

**Tests.** `UpWaitsUntilTheWriterClosesAFile` in `process/world_commands`.

**Cost.** A program that keeps a file open for writing blocks reloads, and `up` names the file. Without a lease a
reload takes 2 s longer.

## A reader hid the writer

A model that read inotify's manual found that the kernel merges equal successive events. A reader's and a writer's `open` then counted as one, and
the reader's `close` ended the save. A write now keeps the file incomplete until `IN_CLOSE_WRITE`, whatever the count is. A change of only the
modification time raises the same event, so it counts only if that time equals the change time, and unchanged contents block nothing.
A second watch on each file would keep the events apart, but misses a new file. Test: `fixed/world_edits/reader_hides_stalled_save`.
