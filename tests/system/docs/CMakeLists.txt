add_custom_target(docs_tests)
add_test(NAME DocsTest.LinksAndTablesAreValid COMMAND node ${CMAKE_CURRENT_SOURCE_DIR}/docs_test.js)
set_tests_properties(DocsTest.LinksAndTablesAreValid PROPERTIES LABELS docs)

add_dependencies(docs_tests nimbara nimbara_typescript)
foreach(name code_blocks_test command_lines_test deployment_test)
  add_test(NAME DocsTest.${name} COMMAND node ${CMAKE_CURRENT_SOURCE_DIR}/${name}.js)
  set_tests_properties(DocsTest.${name} PROPERTIES LABELS docs TIMEOUT 300
                       ENVIRONMENT NIMBARA_EXECUTABLE=$<TARGET_FILE:nimbara>)
endforeach()
