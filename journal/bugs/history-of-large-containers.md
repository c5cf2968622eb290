# Moving a large bag outpaced the history

- **Found by** an independent model tester of large inputs.
- **Symptom.** Ten moves a second of a bag with 56,000 items delayed every staff command's outcome by 95 s.
- **Cause.** Each move wrote one index row for each content.
- **Fix.** Above 128 contents a transfer writes one marker row. An item's query follows its holders through its own
  entries, in intervals that have a marker.
- **Rejected.** Listing the contents only when their carrier changes: alternating two nested bags defeats it. Following
  holders for every container: SQL readers of `participants` would lose rows, and ordinary queries would scan more.
- **Tests.** `ContainerSearchTest`, which compares random nested moves with a model.
- **Cost.** An item whose storing is in a gap lacks the moves of a large container. `participants` lacks those rows.
