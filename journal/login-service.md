# A login service without shared state

## Problem

A model's trial of 0.6.0 as a community's operator had to write its own OAuth service. That service held the one secret
that also signs privileged tokens. Rotating the secret took 15 steps and refused a login, a removed Discord role ended no
session, and a reload of the page gave the player's slot to the next in the queue.

## Keys

| Option | Verdict |
|---|---|
| Public keys in a file that gateways reread | Chosen. It is how the secret is distributed, and needs neither the log nor the service. |
| Public keys in the world's definition | They would reach every gateway by `apply`. But a world that is copied from development would bring its keys, and a restore would revive a removed key. |
| Gateways fetch a key set from the service | No copying, but a gateway that starts during the service's outage refuses everybody, and libcurl costs each gateway 4 MiB. |

A key's type decides its algorithm, and the signature is checked before any JSON is parsed. So tokens need no `kid`, a
forged one costs one verification per key, and the keys are limited to 8.

## State

Two instances share only files. The browser keeps the rest, sealed with AES-GCM: the PKCE verifier in a cookie, and the
user's identity in a credential. The credential is in the URL's fragment and then in `sessionStorage`, not in a cookie,
because the page and the service may be different sites, whose cookies browsers block. The sealing key is not derived from
the signing key, since a rotation would then end every login.

A credential's roles have the time at which the provider reported them. An instance merges them into its cache like any
other observation, and the newest wins. That one rule covers a login through another instance, a restart during the
provider's outage, and the replay of an old credential.

## Removing a role

| Option | Verdict |
|---|---|
| Sessions need a renewed token | It needs a new message in three clients, and the service's outage would end every session. |
| Gateways ask the service about their sessions | They know each session's claims. But a resumption may present another token than the login's, so the claims would have to be in the session's proof. |
| The service lists and kicks players through the console | Chosen. Nothing is added to the path of a tick, and the staff log shows each kick. |

The console does not know a session's claims. So admission is checked without state, but the loss of a role with claims is
the difference between two observations, and is missed while no instance runs. Its kick waits until the former tokens have
expired; an immediate one would let the player log in again with them. For the same reason a gateway refuses a key's
token that has expired while its login waited. At first only the queue counted, and an independent model tester kept a lost
claim with a login that withheld its acknowledgements. Checks start at multiples of their interval, so that two instances kick at the same time.

With the default settings and mocks on loopback, one run for each type of provider kicked a removed user after 5.9 and 10.6 s,
and a demoted moderator after 37.8 and 42.5 s (`USE_DEFAULT_TIMES=1 node tests/system/login_service/roles_test.js`). The
bounds are 15 and 47 s, plus the duration of a check.

Discord allows a bot 50 requests per second, so asking for 3,000 players singly takes a minute. The member list has 1,000 per
request, but its cost follows the server's size, not the city's. Discord's WebSocket events would cost neither; they are
the next step if a server's list takes over 10 s. An empty list counts as an error, because the bot is a member.

OpenID Connect has no list, so each check spends the user's refresh token. Rotating refresh tokens can't be shared between
instances without shared state, and work only with one, until it restarts.

## A reload

The page logged out at `pagehide`, which also precedes a reload. Dropping that logout was the first fix, and
[a regression test](bugs/page-close-after-action-keeps-session.md) refused it: a closed tab kept its slot for 45 s. The event
`pageswap` names a reload, so the page now omits the logout only then, and in browsers without that event. A logout that the
gateway delays would serve every browser, but needs a new message, and a guess at the duration of a reload.

## An order before the first login

The console could hold such an order until the account appears. That would be a new state of an operation, which backups,
restores and erasures would all have to know. Instead the staff command `registration` creates the user's first character,
and the order then runs as any other. An `allowlist` with `enabled = false` would register it too, but could undo a
concurrent request that enables it.
