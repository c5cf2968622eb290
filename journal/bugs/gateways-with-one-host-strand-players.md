# Clients never learned of new gateways on their gateway's host

- **Found by** an independent model tester who followed the manual.
- **Symptom.** After the move from `up` to gateways behind the same public host, no player had a gateway.
- **Cause.** An undivided city gave no advice if all gateways had one host, on the assumption that those are the two of
  `up`.
- **Fix.** It advises whenever it has a second gateway. Its own address stays first, so no login is redirected.
- **Tests.** `fixed/operations/gateways_with_one_host_strand_players.js`.
