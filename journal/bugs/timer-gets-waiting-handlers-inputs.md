# A timer got the time, page or key answer of another call

**Found by** three independent model testers, of scripts, of the client record and of other testers' leads. While a
message handler waited for a page, a repeating wall timer ran twice and minted twice, a timer or a ban of 2 s ended
1.2 s early, and a lookup missed a claimed key. A timer that was set again got the page of its replaced call.

**Cause.** All background handlers of a root shared one `ScriptJob`. Its held time also reached `set_timer`, `ban_user` and
the schedule of repetitions.

**Fix.** Each call has its own job, and a replaced timer is another call. Only `get_time` returns a held time ([design](../waiting-handlers.md)).

**Tests.** `HandlerConsistencyTest`, and in `fixed/handlers/`: `repeating_timer_fires_twice`, its variant without a
fault, `timer_gets_old_time`, `timer_gets_old_key_answer` and `replaced_timer_gets_old_page`.
