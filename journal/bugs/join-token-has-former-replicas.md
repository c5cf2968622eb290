# A join token from the documented move had only the former replicas

- **Found by** an independent model tester who followed the manual.
- **Symptom.** After "Moving from one machine to several", a restarted node never joined, and logged nothing.
- **Cause.** `join-token` copied `cluster.toml`, which changes only in a later step, and a link never reported that no
  replica answers.
- **Fix.** `join-token` adds the members that each leader lists. A node or a gateway warns after 5 s without any
  replica, and then every minute.
- **Tests.** `fixed/operations/moved_city_cannot_restart_nodes.js` and `joined_processes_need_first_shard.js`.
- **Cost.** `join-token` waits 2 s for a city that is stopped. A token still becomes useless once all of its replicas
  have left, because a node keeps nothing on disk.
