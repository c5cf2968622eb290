add_executable(gateway_benchmark gateway_benchmark.cpp)
target_link_libraries(gateway_benchmark PRIVATE nimbara_gateway_test_support CLI11::CLI11)

add_executable(apply_benchmark apply_benchmark.cpp)
target_link_libraries(apply_benchmark PRIVATE nimbara_authority nimbara_log_client)

add_executable(feed_benchmark feed_benchmark.cpp)
target_link_libraries(feed_benchmark PRIVATE nimbara_log)

add_executable(dormant_benchmark dormant_benchmark.cpp)
target_link_libraries(dormant_benchmark PRIVATE nimbara_bench_world nimbara_log)

add_executable(record_benchmark record_benchmark.cpp
               ${CMAKE_SOURCE_DIR}/src/cli/allocator_options.cpp)
target_link_libraries(record_benchmark PRIVATE nimbara_log)

add_executable(script_benchmark script_benchmark.cpp)
target_link_libraries(script_benchmark PRIVATE nimbara_simulation)

add_executable(level_benchmark level_benchmark.cpp)
target_link_libraries(level_benchmark PRIVATE nimbara_game_space nimbara_physics)

add_executable(history_benchmark history_benchmark.cpp)
target_link_libraries(history_benchmark PRIVATE nimbara_history_service)

add_executable(checker_benchmark checker_benchmark.cpp)
target_link_libraries(checker_benchmark PRIVATE nimbara_checker nimbara_game CLI11::CLI11)

get_directory_property(benchmarks BUILDSYSTEM_TARGETS)
foreach(benchmark ${benchmarks})
  nimbara_reuse_headers(${benchmark} library_headers)
endforeach()
if(NOT NIMBARA_SANITIZERS)
  # As the nimbara executable does.
  target_link_libraries(apply_benchmark PRIVATE ${JEMALLOC_LIBRARY})
  target_link_libraries(feed_benchmark PRIVATE ${JEMALLOC_LIBRARY})
  target_link_libraries(record_benchmark PRIVATE ${JEMALLOC_LIBRARY})
  target_link_libraries(checker_benchmark PRIVATE ${JEMALLOC_LIBRARY})
endif()
