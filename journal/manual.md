# Testing the manual with a new reader

The manual had been cut from 85,000 to 47,000 words, and its tests prove only that its examples run. To learn whether
it still suffices, a model that had read only the manual, `--help`, the files of `nimbara init` and the SDK declarations
used a package of 630ad597. It is one reader and no human, and it tried neither systemd nor a browser.

## What it built

- A world on the demo level, with a bandit that patrols by `set_destination`, a shop with revolvers, a bounty, indexed
  records of sightings, and three Lua tests.
- A TypeScript client with two characters of one user, and a third login that waited in the queue.
- Three replicas, two nodes, two gateways with TLS, and the console. It killed the players' node and then the leader
  during 70 actions, each of which created exactly one record.
- An import of two characters, a backup, and a restore with two shards. Both cities had 89 objects and 980 in cash.

## Where it was stuck or had to guess

| Page | Quotation | What happened | Rewrite |
|---|---|---|---|
| `script-tests.md` | "also send built-in actions" | It guessed `weapon =` for `attack`, and got "Item has no field 'weapon'". | An example; the error lists the valid fields. |
| `typescript-client.md` | "`buy(shop, item, quantity)`" | Nothing said where `item` comes from, and it guessed `inspection.items`. | An example with `inspect` |
| `combat.md` | "attacks the nearest one" | Three shots were `ok` and missed the bandit. They had hit its second character, at the same spawn point. | The bystander, the default origin, `attack`, and where hits show |
| `levels.md` | "a block of 256 m" | It guessed a free spawn point from a path. | The bounds and a position |
| `deployment.md` | "`cp -r city/world.toml city/world city/scripts`" | That omits a level. | "with any level files" |
| `deployment.md` | "with a certificate that clients trust" | It had to devise a certificate. Without trust, the client said only "no gateway answered in 30000 ms". | "TLS on loopback"; the error names the last socket error. |
| `console.md` | "If it can't reach or verify them" | `staff announce` failed with "not logged in". The cure was `SSL_CERT_FILE`, not `--gateways`. | The symptom and both cures |
| `import-and-export.md` | "defaults to `account`" | It guessed that two characters of one user need ids. | Stated |
| `backup.md` | "Stop the gateways", "stop the rest of the city after the first command" | The order was unclear, and so was how to stop only gateways under `up`. | The steps in order |
| `backup.md` | "takes the address options of `init`" | The restored gateways were `ws://` on random ports. | A row for addresses |
| `backup.md` | "`up` applies the world files that it finds" | `up` silently ignored files that were copied after its start. | "before you start `up`" |
| `concepts.md` | "It does not measure time." | `tick_hz` does. The "term" and "match index" of `status`, and "privileged token", had no entry. | Glossary rows |
| `concepts.md` | "the client or the gateway sends the action again" | It could not tell which one does, how a dead node is noticed, or whether a saved result still arrives. | A paragraph on the failure |
| `concepts.md` | "A move takes the same path, but the node applies it in its next step." | It could not tell whether an action also waits for the step. | The action runs at once, and its batch waits. |

Its account of an input's path agreed with `docs/internals/architecture.md` apart from the last two rows, which it had
marked as guesses. No failure came from a wrong example. Most came where two features meet, such as TLS and the console.
