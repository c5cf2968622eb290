# The wait for barriers let later changes overtake a membership

**Found by** an independent model tester of the [barriers](../event-audiences-by-log-position.md), in three scripts.

**How it showed.** With two districts, a timer's removal overtook an earlier timer's join, and the player stayed a member. A player's first
chat overtook the join in its `on_login`. The removal in `on_logout` followed the next session's `before_login`.

**Cause.** A handler that changes a membership waits for its barriers, and a waiting handler delays no other. An assignment that changes
nothing doesn't wait, so it even overtook on fast links.

**Fix.** The waiting handler reserves the characters whose memberships it assigns. Younger writers of those wait, and an assignment counts as
a write even if it changes nothing.

**Rejected.** Reserving all of its parties: a thousand logins that each update one faction's record would take a round each.

**Tests.** `removal_overtakes_waiting_join.js`, `first_action_overtakes_login_join.js` and `logout_removal_follows_next_login.js` in
`fixed/events/`.
