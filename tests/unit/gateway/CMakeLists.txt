add_subdirectory(support)
nimbara_add_tests(gateway nimbara_gateway_test_support)
# The C library exports only its functions, which need a real network.
target_sources(gateway_tests PRIVATE ${CMAKE_SOURCE_DIR}/sdk/c/update_collector.cpp)
