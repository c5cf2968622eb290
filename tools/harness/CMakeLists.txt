nimbara_add_library(bench_harness nimbara_bench_bots nimbara_checker nimbara_gateway
                    nimbara_history_service nimbara_launcher)

set(interposer_library ${CMAKE_BINARY_DIR}/tools/interposer/libnimbara_interposer.so)
add_dependencies(nimbara_bench_harness nimbara_interposer)
set_source_files_properties(
  interposer_control.cpp PROPERTIES OBJECT_DEPENDS ${interposer_library}
  COMPILE_DEFINITIONS INTERPOSER_LIBRARY="${interposer_library}")
