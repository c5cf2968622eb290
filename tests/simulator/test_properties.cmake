# The longest tests start first.
foreach(shard_count 1 2 4)
  set_tests_properties(Simulator/RandomFaultsTest.ExerciseEveryEvent/${shard_count} PROPERTIES COST 50)
endforeach()
foreach(cpu_percent 50 80)
  set_tests_properties(
    CpuPercent/GatewayStealTest.TwentyGatewaysAtEightyPercentLoadDoNotOscillate/${cpu_percent}
    PROPERTIES COST 50)
endforeach()
