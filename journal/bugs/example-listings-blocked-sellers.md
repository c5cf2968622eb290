# The example's `/listings` blocked the sellers

- **Found by** an independent model tester of goods and scripts. It was a regression of the removal of unsellable
  listings.
- **Symptom.** With four districts 30 ms apart, the command ended as `unavailable`, and sellers waited 8 s.
- **Cause.** It read each of 20 listings and their sellers, which borrowed up to 40 objects in turn.
- **Fix.** It reads entries only up to the first that is on sale.
- **Test.** `fixed/example_city/example_listings_block_sellers.js`.
- **Regression.** An unsellable listing behind the first offer was shown until it became the first, as a model that played staff found. No script learned of
  a staff return, so `on_staff_return` is new, and the listing closes itself there. A deletion sends each listing a message. An erasure runs no handler, but
  resets the price, which moves the listing to the front. An item count in each query entry was rejected: every merge of pages, loans and transit would
  have to derive it, and it would not cover the seller. Tests: `fixed/example_city/example_lists_returned_item.js`, and the example's own.
