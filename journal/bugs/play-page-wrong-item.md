# The play page destroyed or offered an item that the player did not mean

- **Found by** a model tester in a browser.
- **Symptom.** "Use up" destroyed any item with one click, and T offered another item than the first row.
- **Cause.** There was no confirmation. T read the inventory's order, but a new item takes the first free row.
- **Fix.** A prompt asks first; it is not modal, because a blocked page would lose its session. T reads the rows.
- **Tests.** `play_page_misleads_player.js`. The `--use-up` variants of two earlier tests now confirm each click.
- **Cost.** One more click.
