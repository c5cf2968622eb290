add_custom_target(client_audit_tests DEPENDS nimbara nimbara_typescript)

# Sanitizers slow the servers about tenfold, so they can't follow the workload.
if(NIMBARA_SANITIZERS)
  return()
endif()

# On a starved machine, actions wait, objects are stale and first frames lack a silent shard. Each fails the test.
add_test(NAME ClientAuditTest.FeaturesAreSafeUnderFaultsAndARestore
         COMMAND sh -c [[flock tests/audit scripts/install_node_modules.sh tests/audit && exec "$@"]] sh
                 node tests/system/reproductions/run.js tests/client_audit/main.js
                 --shard-counts 4,2 --player-count 12 --notice-batches 48 --fault-free-seconds 1
                 --faults kill_node,kill_leader,kill_gateway --later-fault-count 0
         WORKING_DIRECTORY ${CMAKE_SOURCE_DIR})
set_tests_properties(ClientAuditTest.FeaturesAreSafeUnderFaultsAndARestore PROPERTIES LABELS "client_audit;timing"
                     TIMEOUT 900 PROCESSORS 2 COST 45 ENVIRONMENT NIMBARA_EXECUTABLE=$<TARGET_FILE:nimbara>)

add_test(NAME ClientAuditTest.ConsoleTakeoverLosesAndRepeatsNothing
         COMMAND node tests/system/reproductions/run.js tests/client_audit/consoles/main.js
         WORKING_DIRECTORY ${CMAKE_SOURCE_DIR})
set_tests_properties(ClientAuditTest.ConsoleTakeoverLosesAndRepeatsNothing PROPERTIES LABELS client_audit
                     TIMEOUT 900 PROCESSORS 2 COST 80 ENVIRONMENT NIMBARA_EXECUTABLE=$<TARGET_FILE:nimbara>)
