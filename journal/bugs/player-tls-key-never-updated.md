# Players' TLS links never updated their key

- **Found by** a model review of assumptions about libraries.
- **Symptom.** Only read: at the downlink limit, a connection passes the safe volume of an AES-GCM key after about three
  weeks.
- **Cause.** Only peer links counted their bytes.
- **Fix.** `TlsSession` counts them for both kinds. Players' links update after 64 GiB and not 1 GiB, because TLS 1.2
  has no key update, and its connection ends instead.
- **Tests.** `TlsSessionTest.BothDirectionsContinueAfterKeyUpdate`, with a limit of 3 bytes.
- **Cost.** A client with TLS 1.2 reconnects after 64 GiB.
