find_package(GTest REQUIRED)
include(GoogleTest)

# Exists only for its precompiled header, which the tests share.
file(CONFIGURE OUTPUT empty.cc CONTENT "")
add_library(test_headers OBJECT ${CMAKE_CURRENT_BINARY_DIR}/empty.cc)
target_link_libraries(test_headers vmesh_app GTest::gmock_main)
target_precompile_headers(test_headers PRIVATE ${COMMON_HEADERS} <filesystem> <gmock/gmock.h>)

# One executable per directory of src/: tests/log/*_test.cc becomes log_test.
file(GLOB test_sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} */*_test.cc)
list(TRANSFORM test_sources REPLACE "/.*" "" OUTPUT_VARIABLE components)
list(REMOVE_DUPLICATES components)
if(VMESH_SANITIZE STREQUAL thread)
  # These test state machines on one thread, in which ThreadSanitizer can find nothing.
  list(REMOVE_ITEM components delivery ingest link log source transcode)
endif()
foreach(component ${components})
  if(EXISTS ${CMAKE_CURRENT_SOURCE_DIR}/${component}/CMakeLists.txt)
    add_subdirectory(${component})
    continue()
  endif()
  file(GLOB sources CONFIGURE_DEPENDS ${component}/*.cc)
  add_executable(${component}_test ${sources})
  target_include_directories(${component}_test PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
  target_link_libraries(${component}_test vmesh_app GTest::gmock_main rapidcheck)
  target_precompile_headers(${component}_test REUSE_FROM test_headers)
  gtest_discover_tests(${component}_test DISCOVERY_MODE PRE_TEST)
endforeach()

# A build with sanitizers skips the browser tests, and one with VMESH_HLS_JS may have no network.
if(NOT VMESH_SANITIZE AND NOT VMESH_HLS_JS)
  include(players/players.cmake)
endif()
