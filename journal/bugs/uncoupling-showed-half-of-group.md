# An uncoupling showed half of a group

**Found by** an independent model tester of the clients. A handler took a rider out of a vehicle and teleported it 50 m. An observer got the empty vehicle, and
showed the rider on it for three more steps.

**Cause.** Between two tile updates, a frame followed only the present links. The own group had the same fault.

**Fix.** The mirror keeps the links that were lost in the last 256 rounds, and a frame follows those that are newer than the view's tile updates. An older view gets its tile updates
at once. Making them urgent after every uncoupling was rejected without a trial, because a crowd has several per second.
A first version missed the links that were lost while both objects were outside the mirror, which 3 of about 1,000 simulated runs showed. A removal from the mirror now counts as their loss.

**Tests.** `UncouplingTest`. `RandomViewTest` now requires each shown link in both directions.
