add_custom_target(audit_tests DEPENDS nimbara)

# Only the recording depends on timing. The remaining arguments are those of run.sh.
function(add_audit_test name)
  set(directory ${CMAKE_CURRENT_BINARY_DIR}/${name})
  set(command ${CMAKE_CURRENT_SOURCE_DIR}/run.sh --executable $<TARGET_FILE:nimbara>)
  add_test(NAME AuditRecording.${name}
           COMMAND sh -c [[rm -rf "$0" && exec "$@" --record "$0"]] ${directory} ${command} ${ARGN})
  set_tests_properties(AuditRecording.${name} PROPERTIES LABELS "audit;timing" TIMEOUT 900 PROCESSORS 2
                       COST 150 FIXTURES_SETUP ${name})
  add_test(NAME AuditTest.${name} COMMAND ${command} --check ${directory})
  set_tests_properties(AuditTest.${name} PROPERTIES LABELS audit TIMEOUT 1800 COST 300
                       FIXTURES_REQUIRED ${name})
endfunction()

add_test(NAME AuditTest.TimerDeadlines
         COMMAND sh -c "../../scripts/install_node_modules.sh . && node --test timer_deadlines.test.js"
         WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
add_test(NAME AuditTest.Fences
         COMMAND sh -c "../../scripts/install_node_modules.sh . && node --test fences.test.js"
         WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(AuditTest.TimerDeadlines AuditTest.Fences PROPERTIES LABELS audit)

# Sanitizers slow the servers about tenfold, so they can't follow the workload.
if(NOT NIMBARA_SANITIZERS)
  add_audit_test(KeepsPromisesUnderFaults)
  add_audit_test(ScriptedWorldIsSafeUnderFaults --scripted)
  add_audit_test(DistrictsAreSafeUnderFaults --shard-count 4)
endif()
