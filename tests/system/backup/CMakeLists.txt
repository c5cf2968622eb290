add_custom_target(backup_tests ALL DEPENDS nimbara nimbara_typescript)
function(add_backup_test name)
  add_test(NAME ContinuousBackupTest.${name} COMMAND ${ARGN})
  set_tests_properties(ContinuousBackupTest.${name} PROPERTIES LABELS backup TIMEOUT 900 PROCESSORS 2 COST 40 SKIP_RETURN_CODE 77
                       ENVIRONMENT "NIMBARA_EXECUTABLE=$<TARGET_FILE:nimbara>")
endfunction()

add_backup_test(default node ${CMAKE_CURRENT_SOURCE_DIR}/default_test.js)
foreach(server garage minio)
  foreach(name disaster bucket_faults)
    add_backup_test(${name}.${server} ${CMAKE_CURRENT_SOURCE_DIR}/with_s3_servers.sh
                    node ${CMAKE_CURRENT_SOURCE_DIR}/${name}_test.js ${server})
  endforeach()
endforeach()
