# Holds the entry points in every build, so that the compiler and clang-tidy always check them.
add_library(fuzz_targets OBJECT targets.cc media_targets.cc fuzzer.cc)
target_include_directories(fuzz_targets PUBLIC ${CMAKE_CURRENT_SOURCE_DIR}/..)
target_link_libraries(fuzz_targets PUBLIC vmesh_app)

add_executable(fuzz_test mutation_test.cc)
target_link_libraries(fuzz_test fuzz_targets GTest::gmock_main)
gtest_discover_tests(fuzz_test DISCOVERY_MODE PRE_TEST NO_PRETTY_VALUES)

if(VMESH_FUZZ)
  add_executable(vmesh-fuzz)
  target_link_libraries(vmesh-fuzz fuzz_targets)
  target_link_options(vmesh-fuzz PRIVATE -fsanitize=fuzzer)
endif()
