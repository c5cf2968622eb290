# A wall timer fired without end after the clock was set back within a step

**Found by** `HandlerConsistencyTest`, in one of 160 seeds. A timer with an interval of 0.2 s ran back to back, and the
seed took minutes.

**Cause.** A timer is due by the wall time of the step's start, but its next due time follows the present one. After a
regression in between, every repetition was already due.

**Fix.** The queue follows a regression before it looks for a due timer.

**Tests.** `WaitingHandlerTest.WallTimerFiresOnceIfTheClockIsSetBackWithinAStep`.
