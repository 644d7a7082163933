add_executable(load_test load_test.cc)
target_link_libraries(load_test vmesh_load_library GTest::gtest_main)
gtest_discover_tests(load_test DISCOVERY_MODE PRE_TEST)

add_executable(link_model_test link_model_test.cc)
target_link_libraries(link_model_test vmesh_link_library GTest::gtest_main)
gtest_discover_tests(link_model_test DISCOVERY_MODE PRE_TEST)

add_test(NAME BenchPythonTests
         COMMAND /usr/bin/python3 -m pytest -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR})
