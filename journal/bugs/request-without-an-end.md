# A request without an end filled a server's memory

- **Found by** an independent model tester who reviewed the code.
- **Symptom.** One connection without a token sent an endless chunk header, and grew a gateway by 1.5 GiB in 4 s. The
  console and every `--metrics` address grew likewise.
- **Cause.** Both listeners relied on Beast's header and body limits, with a buffer that had no maximum. Those limits
  cover neither a chunk's header nor trailers. By Beast's code, they also miss fields that arrive one per read.
- **Fix.** Each listener counts the bytes that it takes, whatever the parser does with them: 64 KiB until a WebSocket
  handshake ends, and 128 KiB for an HTTP request. A maximum on the buffer alone was rejected, since the parser moves
  fields out of the buffer.
- **The same kind.** OpenSSL answers each refused TLS 1.2 renegotiation with an alert, which stayed in the session's
  output. The first attempt now closes the connection. The peer listener buffers no plaintext before it has verified a
  certificate, and WebSocket frames are checked before they are buffered.
- **Tests.** `DownloadServerTest.ClosesAHandshakeWithoutAnEnd`, `HttpServerTest.ClosesARequestWithoutAnEnd` and
  `TlsSessionTest.RenegotiationAttemptIsAFailure`.
- **Cost.** A gateway's certificate chain must fit into 64 KiB for the bots and the console.
