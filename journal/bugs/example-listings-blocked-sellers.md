# The example's `/listings` blocked the sellers

- **Found by** an independent model tester of goods and scripts. It was a regression of the removal of unsellable
  listings.
- **Symptom.** With four districts 30 ms apart, the command ended as `unavailable`, and sellers waited 8 s.
- **Cause.** It read each of 20 listings and their sellers, which borrowed up to 40 objects in turn.
- **Fix.** It reads entries only up to the first that is on sale.
- **Test.** `fixed/example_city/example_listings_block_sellers.js`.
- **Cost.** An unsellable listing behind the first offer is shown until it becomes the first. Its buyout is refused.
