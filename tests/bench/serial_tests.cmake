# Each run pins its servers to the same half of the cores, and with a sanitizer they need over two.
set_tests_properties(
  BenchCommandTest.SmokeScenarioViolatesNoSafetyPromise
  BenchCommandTest.HoldsSafetyPromisesAcrossDistrictBorder
  ScriptedTradeTest.HoldsSafetyPromisesAcrossABorderDuringKills
  PROPERTIES RUN_SERIAL ON)
