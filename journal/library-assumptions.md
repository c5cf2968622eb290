# What the code assumes about its libraries

Tests exercise the usual behaviour of a library. They miss what its documentation allows but rarely
happens: a short write, a failed sync, a client that waits. So the networking, storage, script,
history, console, backup and launcher code was read against the documentation of the Debian 12
versions. Manual pages and headers were the installed ones. RFCs, the Lua manual and OpenSSL's pages
were read as excerpts in public repositories. "Code only" marks a point for which no source was opened.

## Mismatches, fixed

| Assumption | Source | What happens | Fix and evidence |
|---|---|---|---|
| A synced file survives a power loss | fsync(2) | Its directory entry needs a sync of its own. That of `init`'s credentials, `cluster.toml` and world files, of issued certificates and of `console/` had none. | `write_new_file` syncs each new entry, seen with `strace`. No power loss test. |
| One `write` writes all, or sets `errno` | write(2) | A short write reported a stale `errno`, and its partial file blocked the retry. | Loop and unlink; `FilesTest` |
| `stream << file.rdbuf()` reads a whole file | A test | A read error looks like the end of the file. | `FilesTest` |
| Exiting after a failed `fdatasync` is enough | Stack Overflow question 42434872; posix_fadvise(2) | The error is reported once, and the next sync succeeds. A restarted replica could scan cached frames that the disk lacks. | The file is dropped from the page cache first. That is only advice, so each start also [rewrites the tail](bugs/failed-sync-leaves-cached-frames.md). |
| No SIGPIPE, because sends use `MSG_NOSIGNAL` | pipe(7); CURLOPT_NOSIGNAL(3) | A closed log pipe kills a server, and the launcher takes its children along. With that option, libcurl does not ignore the signal either. | Servers ignore it; `EventLoopTest`, and `up` into a closed pipe |
| The busy timeout covers every lock | `sqlite3.h`, busy handler | The first `journal_mode = WAL` failed after 13 ms despite a timeout of 30 s, while another connection wrote. | Retry; `DatabaseTest` |
| Loading a key succeeds or fails | PEM_read_bio_PrivateKey(3) | An encrypted key prompts on the terminal, and the launcher's children are in background process groups. | An error at once; `LinkFixture` |
| A TLS 1.3 key lasts as long as its link | RFC 8446, 5.5 | AES-GCM is limited to 2^24.5 full records, 362 GiB. | Peer links update after each GiB; `TlsSessionTest`. The link tests also passed with 3,000 bytes. |
| A written response arrives | RFC 9112, 9.6 | Closing with unread input sends a reset, so a client with a large body got no 413. | Staged close, with close_notify; `HttpServerTest` |
| GET and POST are enough; Beast handles `Expect` | RFC 9110, 9.3.2 and 10.1.1 | HEAD got a 405 with a body, and no client got status 100. No 405 had `Allow`. | `HttpServerTest` |
| An error can always push its message | Lua manual, 4.1.1 | The results of `string.byte` may fill the frame. No failure was seen. | `luaL_checkstack` |
| A failed dial is an event | Web platform test `mixed-content.https.any.js` | On an HTTPS page, `new WebSocket("ws://...")` throws, here out of the redial timer. | Such advice is ignored; `gateway_chooser_test.js` |

## Assumptions that held

| Area | Assumption | Source |
|---|---|---|
| Protobuf | No invalid UTF-8 reaches a `string` field of a record. Actions travel as `bytes` and are parsed before use, account names pass a JSON parser, script text passes `read_text`, error text is cut first and sanitized afterwards, and world files are validated. | Each setter of a string field, traced |
| Protobuf | A player can't exceed the depth of 100 in a peer message with nested unknown fields: the gateway rebuilds moves field by field. A value of depth 16 takes 48 levels. | `coded_stream.h` |
| Lua | Errors unwind C++ frames: the library imports `__cxa_throw` and no `longjmp`. Its `catch (...)` would swallow a `Refusal`, and `call_guarded` converts those first. | `nm`; `LUAI_TRY` |
| Lua | `osize` is the type of a new object, which enforces the string limit. | Manual, `lua_Alloc` |
| Lua | `lua_next` never sees a converted key. `__gc` can't be set, `__close` runs under the hook, and no code sets a locale. | Code only |
| SQLite | WAL with `synchronous = FULL`; writers begin with `IMMEDIATE` or write in one statement. `NOMUTEX` connections have one thread at a time. Values are copied when bound, with lengths, and empty text is not NULL. | `sqlite3.h`; `compile_options` |
| libcurl | Timeouts work without signals, because the resolver is asynchronous; global initialization is thread-safe. Only http and https, without redirects. | CURLOPT_NOSIGNAL(3); `curl -V` |
| zstd | A frame's size is untrusted; both readers bound it, which also refuses the two error values. | `zstd.h` |
| Processes | The parent-death signal follows the creating thread, so children come from one long-lived thread. `vfork` suspends only that thread. | prctl(2), vfork(2) |
| Sockets | A descriptor leaves epoll before it is closed. The user timeout also ends a link with a zero window. Other threads may post to an `io_context`. | epoll(7), tcp(7), `io_context.hpp` |
| Files | Storage and backups loop over short reads and writes, retry `EINTR`, and sync before and after a rename. | fsync(2), write(2) |
| WebSocket | Masks, fragments, control frames and close codes | Code only; `InteroperabilityTest` compares them with Beast |

## Known and left

- A player link sends a close frame but no close_notify, and never updates its key: at 220 kB/s the
  limit is 20 days away.
- By the code, a script can add `__mode` to a metatable after `setmetatable`. The weak table ends with its handler.
- Lua also swallows any other C++ exception, such as `bad_alloc`. The handler fails and is undone, but
  with the message "the stack overflowed"; inside `pcall`, only that call fails.
- A configured ws:// address on an HTTPS page still throws the browser's `SecurityError`.
