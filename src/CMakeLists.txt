file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "/cli/main\\.cc$")

add_library(vmesh_library STATIC ${sources})
target_include_directories(vmesh_library PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(vmesh_library PUBLIC
  vmesh_proto Boost::headers CLI11::CLI11 fmt::fmt nlohmann_json::nlohmann_json OpenSSL::SSL
  PkgConfig::PACKAGES spdlog::spdlog Threads::Threads)

add_executable(vmesh cli/main.cc)
target_compile_definitions(vmesh PRIVATE VMESH_VERSION="${PROJECT_VERSION}")
target_link_libraries(vmesh PRIVATE vmesh_library)
