add_custom_target(audit_tests DEPENDS nimbara)

# The remaining arguments are those of run.sh.
function(add_audit_test name)
  add_test(NAME AuditTest.${name} COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/run.sh --executable
                                          $<TARGET_FILE:nimbara> ${ARGN})
  set_tests_properties(AuditTest.${name} PROPERTIES LABELS audit TIMEOUT 900 PROCESSORS 2)
endfunction()

add_test(NAME AuditTest.TimerDeadlines
         COMMAND sh -c "../../scripts/install_node_modules.sh . && node --test timer_deadlines.test.js"
         WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(AuditTest.TimerDeadlines PROPERTIES LABELS audit)

# Sanitizers slow the servers about tenfold, so they can't follow the workload.
if(NOT NIMBARA_SANITIZERS)
  add_audit_test(KeepsPromisesUnderFaults)
  add_audit_test(ScriptedWorldIsSafeUnderFaults --scripted --safety-only)
  add_audit_test(DistrictsAreSafeUnderFaults --shard-count 4 --safety-only)
endif()
