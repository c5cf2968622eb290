file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(log_benchmark ${sources})
nimbara_reuse_headers(log_benchmark library_headers)
nimbara_enable_unity(log_benchmark)
target_link_libraries(log_benchmark PRIVATE nimbara_bench_harness nimbara_simulation CLI11::CLI11
                                            nlohmann_json::nlohmann_json ${HIREDIS_LIBRARY})
set_target_properties(log_benchmark PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
