# A vehicle left its rider's view after a mount and a teleport in one step

- **Found by** an independent model tester of the record of clients' requests.
- **Symptom.** `mount` and then at once `enter` into another district removed the vehicle from the view in 30 of 30
  trials.
- **Cause.** The feed reports the departure without the link that the same record made. So the gateway did not follow
  the vehicle yet, and dropped it.
- **Fix.** A root that is sealed together with a followed holder stays until that holder has arrived, and then while the
  two are linked.
- **Tests.** `fixed/views/mount_and_teleport_drops_vehicle.js`.
- **Cost.** One pass over the searches per sealed root that is in no topic.
