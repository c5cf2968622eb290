# A player within every limit could not be banned

**Found by** an independent model tester of the core. With 8,100 bytes of controller fields, 32 channels
and 50 trade offers, a ban got `LIMIT_EXCEEDED`, and the player stayed online.

**Cause.** The limits of the section's parts add up to about 21 KiB, and the section had 16 KiB.

**Fix.** From rules version 4 it has 32 KiB, so no part can take another's room. Reserving room only for
a ban would have left offers able to make a field write fail, and a stored full section unbannable.

**Tests.** `StaffTest.KicksAndBansACharacterAtEveryLimitOfItsControllerState`, and
`SectionSizeTest.LargerControllerSectionNeedsRulesVersion4` for stored logs. **Cost:** a change of the rules.
