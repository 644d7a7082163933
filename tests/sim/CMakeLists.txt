file(GLOB sources CONFIGURE_DEPENDS *.cc fleet/*.cc)
list(FILTER sources EXCLUDE REGEX "(/main|_test)\\.cc$")
add_library(simulator_library STATIC ${sources})
target_include_directories(simulator_library PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(simulator_library PUBLIC vmesh_app)
target_precompile_headers(simulator_library REUSE_FROM vmesh_app)

add_executable(vmesh-sim main.cc)
target_link_libraries(vmesh-sim simulator_library)

add_executable(vmesh-fleet-sim fleet/main.cc)
target_link_libraries(vmesh-fleet-sim simulator_library)
# It replaces operator new, as ThreadSanitizer's runtime does. sim_test runs the same simulation.
if(VMESH_SANITIZE STREQUAL thread)
  set_target_properties(vmesh-fleet-sim PROPERTIES EXCLUDE_FROM_ALL ON)
endif()

add_executable(sim_test fleet/simulation_test.cc)
# Only the fleet simulator has threads. ThreadSanitizer can find nothing in the other one.
if(NOT VMESH_SANITIZE STREQUAL thread)
  target_sources(sim_test PRIVATE channel_cost_test.cc channel_lifecycle_test.cc merge_seed_test.cc
                                  simulation_test.cc slow_host_test.cc)
endif()
target_link_libraries(sim_test simulator_library GTest::gmock_main)
# These take longest, so CTest starts them first.
gtest_discover_tests(sim_test DISCOVERY_MODE PRE_TEST PROPERTIES COST 100)

# The searches for deliberate defects run hundreds of seeds, which is too slow under sanitizers. This
# program has its own objects of the files with defects, which take precedence over the libraries'.
file(GLOB_RECURSE product_sources ${PROJECT_SOURCE_DIR}/src/*.cc)
add_executable(defect_test defect_test.cc)
foreach(source ${product_sources})
  file(STRINGS ${source} includes REGEX "^#include \"core/defects\\.h\"")
  if(includes)
    target_sources(defect_test PRIVATE ${source})
  endif()
endforeach()
target_compile_definitions(defect_test PRIVATE VMESH_TEST_HOOKS)
target_link_libraries(defect_test simulator_library GTest::gmock_main)
if(VMESH_SANITIZE)
  set_target_properties(defect_test PROPERTIES EXCLUDE_FROM_ALL ON)
else()
  gtest_discover_tests(defect_test DISCOVERY_MODE PRE_TEST PROPERTIES COST 100)
endif()
