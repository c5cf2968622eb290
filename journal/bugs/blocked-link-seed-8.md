# Seed 8 of `BlockedLinkTest` throws with a planted bug

- **Symptom:** With `unseal_on_timeout`, seed 8 ends with the exception `map::at`. The test itself uses seed 1.
- **Cause:** The planted bug duplicates an item of the unsealed group, and one copy gets a holder that is no player. The workload then queues an action for that holder, which `InputDriver` doesn't know, before the next count of the inventory.
- **Result:** No bug of the product. The inventory has two copies at that time, and seed 8 conserves everything without the planted bug.
