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

function(add_audit_unit_test name file)
  add_test(NAME AuditTest.${name}
           COMMAND sh -c "../../scripts/install_node_modules.sh . && node --test ${file}"
           WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
  set_tests_properties(AuditTest.${name} PROPERTIES LABELS audit)
endfunction()

add_audit_unit_test(TimerDeadlines timer_deadlines.test.js)
add_audit_unit_test(Fences fences.test.js)
add_audit_unit_test(RowTable row_table.test.js)
add_audit_unit_test(ViewDecoder view_decoder.test.js)

# Sanitizers slow the servers about tenfold, so they can't follow the workload.
if(NOT NIMBARA_SANITIZERS)
  add_audit_test(KeepsPromisesUnderFaults)
  add_audit_test(ScriptedWorldIsSafeUnderFaults --scripted)
  add_audit_test(DistrictsAreSafeUnderFaults --shard-count 4)
endif()
