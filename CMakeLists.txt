cmake_minimum_required(VERSION 3.25)
project(vmesh VERSION 0.5.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")

option(VMESH_TESTS "Build the unit tests and the simulator" ON)
option(VMESH_TEST_HOOKS "Compile the deliberate defects of src/base/core/defects.h" OFF)
option(VMESH_FUZZ "Build the libFuzzer executable of tests/fuzz; requires clang" OFF)
set(VMESH_SANITIZE "" CACHE STRING "Value of -fsanitize, such as address,undefined")

add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers)
# GCC 12 reports false positives for these inside libstdc++ and Boost.
add_compile_options(
  "$<$<CXX_COMPILER_ID:GNU>:-Wno-array-bounds;-Wno-restrict;-Wno-stringop-overread>"
  "$<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized;-Wno-tsan>")
# Clang reports a deprecated function that libstdc++ 12 itself calls in std::stable_sort.
add_compile_options("$<$<CXX_COMPILER_ID:Clang>:-Wno-deprecated-declarations>")
# With this, ccache can reuse Clang's precompiled headers.
add_compile_options("$<$<CXX_COMPILER_ID:Clang>:SHELL:-Xclang -fno-pch-timestamp>")
add_link_options("$<$<CXX_COMPILER_ID:Clang>:-fuse-ld=lld>")
if(VMESH_TEST_HOOKS)
  add_compile_definitions(VMESH_TEST_HOOKS)
endif()
if(VMESH_FUZZ)
  add_compile_options(-fsanitize=fuzzer-no-link)
endif()
if(VMESH_SANITIZE)
  add_compile_options(-O1 -fsanitize=${VMESH_SANITIZE} -fno-sanitize-recover=all
                      -fno-omit-frame-pointer -D_GLIBCXX_ASSERTIONS)
  add_link_options(-fsanitize=${VMESH_SANITIZE})
endif()

find_package(Boost 1.81 REQUIRED)
find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(Protobuf REQUIRED)
find_package(spdlog REQUIRED)
find_package(Threads REQUIRED)
pkg_check_modules(BASE_PACKAGES REQUIRED IMPORTED_TARGET libxxhash)
pkg_check_modules(PROTOCOL_PACKAGES REQUIRED IMPORTED_TARGET cjose libisal)
pkg_check_modules(IO_PACKAGES REQUIRED IMPORTED_TARGET
                  libcurl libgcrypt libnghttp2 libseccomp liburing tomlplusplus)
pkg_check_modules(APP_PACKAGES REQUIRED IMPORTED_TARGET prometheus-cpp-core)
pkg_check_modules(MEDIA_PACKAGES REQUIRED IMPORTED_TARGET
                  libavcodec libavformat libavutil libswscale srt x264)

# Precompiled headers. They hold no header of the project, so that no edit invalidates them.
set(COMMON_HEADERS
    <algorithm> <chrono> <deque> <functional> <map> <memory> <optional> <random> <set> <span>
    <string> <unordered_map> <variant> <vector> <fmt/format.h> <google/protobuf/extension_set.h>
    <google/protobuf/map_field_inl.h> <google/protobuf/message.h>)
set(NETWORK_HEADERS
    <filesystem> <boost/asio/io_context.hpp> <boost/asio/ip/tcp.hpp> <boost/asio/post.hpp>
    <boost/asio/steady_timer.hpp>)

add_subdirectory(proto)
add_subdirectory(web)
add_subdirectory(src)
if(VMESH_TESTS)
  enable_testing()
  add_subdirectory(spec)
  add_subdirectory(tests)
endif()
add_subdirectory(tools/bench)
add_executable(vmesh-delivery-load tools/delivery/load.cc)
target_link_libraries(vmesh-delivery-load OpenSSL::SSL Threads::Threads)
add_executable(vmesh-stand-ins tools/control/stand_ins.cc)
target_link_libraries(vmesh-stand-ins vmesh_app)
add_subdirectory(deploy)
