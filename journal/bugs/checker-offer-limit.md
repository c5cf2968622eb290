# The checker reported a valid trade offer

- **Found by** an independent model reviewer: 200 traders who mostly chose one recipient violated P3 without a fault.
  By reading, the checker counted expired offers.
- **The logs** confirmed that for 0.3.0: in its one violation, the recipient's oldest offer had expired 2.4 ms before. The
  current servers gave 22 violations with another cause. No offer had expired, and the 64 came from 47 to 63
  senders, so the new one replaced an offer of a sender with several. The checker lacked that documented rule.
- **Fix.** Only 64 other senders with unexpired offers forbid a success. The rule for refusals became stricter: an expired or
  replaceable offer no longer excuses one.
- **Test.** `OfferLimitTest.ExpiredAndReplaceableOffersTakeNoRoom`. The saved run of the current servers now passes. No server changed.
