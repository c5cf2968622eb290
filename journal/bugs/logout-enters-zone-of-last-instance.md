# A logout entered a zone of instance 4,294,967,295

**Found by** an independent model tester of limits.

**Cause.** The position [0, 0] of that instance represented a logout, and world files accept its id.

**Fix.** A logout has the highest coordinates, which no area includes.

**Tests.** `fixed/handlers/logout_stays_in_zone_of_last_instance`.
