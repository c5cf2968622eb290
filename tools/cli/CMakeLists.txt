nimbara_add_executable(nimbara-bench main.cpp ${CMAKE_SOURCE_DIR}/src/cli/allocator_options.cpp)
target_link_libraries(nimbara-bench PRIVATE nimbara_bench_remote nimbara_monitoring)
# `nimbara` starts it, so whatever needs that target gets both executables.
add_dependencies(nimbara nimbara-bench)
