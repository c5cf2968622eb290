# A frame above 4 MiB locked players out

- **Found by** independent model testers of stress and of leads.
- **Symptom.** With 1,000 signs of 8 kB in view, or a definition of 7 MiB, each connection on a 25 Mbit/s link was
  closed in the middle of the frame, and each redial got the same frame.
- **Cause.** A frame is queued whole, and the limit on unsent bytes counted it. Two more limits assumed small frames:
  the downlink limiter's debt (see [the inventory resend](loan-resends-inventory.md)) and the TypeScript client's login
  timeout.
- **Fix.** The limit excludes the largest queued message. The login timeout waits for a first frame that is arriving.
  Spreading a view over several frames was rejected: the first frame is promised to be whole, and a definition has no
  parts.
- **Tests.** `SessionSurvivalTest.FrameAboveTheQueueLimitReachesSlowClients`, `tests/typescript/session_test.js`.
- **Cost.** A slow reader holds one frame in the gateway's memory until it has read it. Its results wait behind that
  frame.
