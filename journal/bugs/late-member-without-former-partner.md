# A late member was shown without its former partner's update

- **Found by:** a sweep of the simulator, seed 13045, on two shards.
- **Symptom:** For some frames a rider moved while its vehicle, still shown as coupled, was elsewhere.
- **Cause:** The rider's feed was late. The vehicle had dropped the rider and crossed a border with a trailer, so the mirror put them in separate groups. When it dropped the trailer too, the rider no longer waited, but nothing selected the vehicle's update.
- **Fix:** A member's update selects every root in view that it links to, whatever their groups. Rebuilding the rider's group would not cover two late members of one vehicle.
- **Test:** `DistrictTest.LateUpdateOfAMemberComesWithItsUncoupledFormerPartner`.
- **Cost:** A block lookup per link of an outgoing group, with several shards. Not measured.
