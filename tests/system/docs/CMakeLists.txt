add_custom_target(docs_tests)
add_test(NAME DocsTest.LinksAndTablesAreValid COMMAND node ${CMAKE_CURRENT_SOURCE_DIR}/docs_test.js)
set_tests_properties(DocsTest.LinksAndTablesAreValid PROPERTIES LABELS docs)
