# The load generator links nothing from src/: it checks the product from outside.
file(GLOB load_sources CONFIGURE_DEPENDS load/*.cc)
list(FILTER load_sources EXCLUDE REGEX "/main\\.cc$")
add_library(vmesh_load_library STATIC ${load_sources})
target_include_directories(vmesh_load_library PUBLIC load)
target_link_libraries(vmesh_load_library PUBLIC
  Boost::headers fmt::fmt http_parser nlohmann_json::nlohmann_json OpenSSL::SSL
  Threads::Threads xxhash)

add_executable(vmesh-load load/main.cc)
target_link_libraries(vmesh-load vmesh_load_library)

add_library(vmesh_link_library STATIC link/link_model.cc)
target_include_directories(vmesh_link_library PUBLIC link)
target_link_libraries(vmesh_link_library PUBLIC vmesh_load_library)

add_executable(vmesh-link link/main.cc)
target_link_libraries(vmesh-link vmesh_link_library)

add_library(vmesh-clock-offset MODULE clock_offset.cc)
set_target_properties(vmesh-clock-offset PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})

# vmesh-bench is the Python package as one executable archive.
file(GLOB_RECURSE python_sources CONFIGURE_DEPENDS vmesh_bench/*.py)
set(archive ${CMAKE_BINARY_DIR}/vmesh-bench)
set(staging_directory ${CMAKE_CURRENT_BINARY_DIR}/archive)
add_custom_command(
  OUTPUT ${archive}
  COMMAND ${CMAKE_COMMAND} -E rm -rf ${staging_directory}
  COMMAND ${CMAKE_COMMAND} -E copy_directory ${CMAKE_CURRENT_SOURCE_DIR}/vmesh_bench
          ${staging_directory}/vmesh_bench
  COMMAND /usr/bin/python3 -m zipapp ${staging_directory} --main vmesh_bench.cli:main
          --python /usr/bin/python3 --output ${archive}
  DEPENDS ${python_sources} vmesh-load vmesh-link vmesh-clock-offset
  COMMENT "Archiving vmesh-bench")
add_custom_target(vmesh_bench ALL DEPENDS ${archive})
