# A layer's directory is an include root only for itself and the layers above it, so an include in
# the wrong direction fails the build.
function(add_layer name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "/src/app/(cli/main\\.cc|media/[^/]*)$")
  add_library(${name} STATIC ${sources})
  target_include_directories(${name} PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
  target_link_libraries(${name} PUBLIC ${ARGN})
endfunction()

add_subdirectory(base)
add_subdirectory(protocol)
add_subdirectory(io)
add_subdirectory(app)
