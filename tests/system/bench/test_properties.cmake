# These check the 5 s limits, and that the drain ends every input.
set_tests_properties(
  BenchCommandTest.SmokeScenarioViolatesNoSafetyPromise
  BenchCommandTest.HoldsSafetyPromisesAcrossDistrictBorder
  BenchCommandTest.DividesBotsAmongProcessesUnderLowDescriptorLimit
  RehearsalTest.ChecksSmokeScenarioWithTwoSharesAndExternalFaults
  ScriptedTradeTest.HoldsSafetyPromisesAcrossABorderDuringKills
  PROPERTIES LABELS timing)
