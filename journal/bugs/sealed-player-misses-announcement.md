# A player that is sealed for a stopped district gets no announcement

- **Found by** an independent model tester, as a lead.
- **Probable cause.** `FramePublisher::send_frame` writes events only while the mirror has the character's controller sections.
- **Open.** There was no time for an attempt.
- **Test.** `open/sealed_player_misses_announcement.js`.
