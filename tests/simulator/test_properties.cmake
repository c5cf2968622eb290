# The longest tests start first.
foreach(shard_count 1 2 4)
  set_tests_properties(Simulator/RandomFaultsTest.ViolateNoPromise/${shard_count} PROPERTIES COST 100)
endforeach()
