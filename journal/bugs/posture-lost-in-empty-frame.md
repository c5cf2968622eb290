# A posture was lost in an otherwise empty frame

**Found by** an independent model tester of the clients. A player who logged in 31 m from a standing character never got its posture.

**Cause.** `has_content` ignored the postures, so the frame was dropped after they had been recorded as sent. By reading, a posture was also lost if the client lacked its object then.

**Fix.** Postures count as content. They are repeated with the tile updates that end an incomplete view.

**Tests.** `PostureTest.PostureIsSentInAnOtherwiseEmptyFrame`.
