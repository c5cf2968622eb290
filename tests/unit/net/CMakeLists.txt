nimbara_add_tests(net nimbara_net)
target_link_options(net_tests PRIVATE LINKER:--wrap=getaddrinfo) # For host_resolver_test.cpp.

add_executable(transport_benchmark benchmark/transport_benchmark.cpp)
target_link_libraries(transport_benchmark PRIVATE nimbara_net CLI11::CLI11)
