file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(voice_benchmark ${sources})
nimbara_reuse_headers(voice_benchmark library_headers)
nimbara_enable_unity(voice_benchmark)
target_link_libraries(voice_benchmark PRIVATE nimbara_auth nimbara_bench_harness nimbara_client
                                              nimbara_launcher nimbara_world CLI11::CLI11
                                              nlohmann_json::nlohmann_json)
set_target_properties(voice_benchmark PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
