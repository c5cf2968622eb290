# An uncoupling showed half of a group

**Found by** an independent model tester of the clients. A handler took a rider out of a vehicle and teleported it 50 m. An observer got the empty vehicle, and
showed the rider on it for three more steps.

**Cause.** Between two tile updates, a frame followed only the present links. The own group had the same fault.

**Fix.** The mirror keeps the links that were lost in the last 256 rounds, and a frame follows those that are newer than the view's tile updates. An older view gets its tile updates
at once. Making them urgent after every uncoupling was rejected without a trial, because a crowd has several per second.

**Tests.** `UncouplingTest`. `RandomViewTest` now requires each shown link in both directions.
