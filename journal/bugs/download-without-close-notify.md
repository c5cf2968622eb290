# A level download over TLS ended without close_notify

- **Found by** an independent model tester of inputs and formats.
- **Symptom.** A client of OpenSSL 3 that read to the end of the stream reported "unexpected eof".
- **Cause.** The download server only shut the socket down.
- **Fix.** The last write of every response, also of an error, carries the alert.
- **Tests.** `DownloadServerTest.EveryResponseOverTlsEndsWithCloseNotify`.
