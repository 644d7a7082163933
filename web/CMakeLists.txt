# Compiles the pages of this directory, and hls.js, into the library vmesh_web.
set(VMESH_HLS_JS "" CACHE FILEPATH "An hls.light.min.js to embed; if empty, npm installs it")

set(hls_js ${VMESH_HLS_JS})
if(NOT hls_js)
  find_program(NPM_PROGRAM npm REQUIRED)
  set(hls_js ${CMAKE_CURRENT_BINARY_DIR}/hls.js)
  set(manifests ${CMAKE_CURRENT_SOURCE_DIR}/package.json
                ${CMAKE_CURRENT_SOURCE_DIR}/package-lock.json)
  add_custom_command(
    OUTPUT ${hls_js}
    COMMAND ${CMAKE_COMMAND} -E copy ${manifests} .
    COMMAND ${NPM_PROGRAM} ci --omit=dev --ignore-scripts --prefer-offline --no-audit --no-fund
            --no-update-notifier --loglevel=error
    COMMAND ${CMAKE_COMMAND} -E copy node_modules/hls.js/dist/hls.light.min.js ${hls_js}
    COMMAND ${CMAKE_COMMAND} -E copy node_modules/hls.js/LICENSE hls.js.LICENSE
    COMMAND ${CMAKE_COMMAND} -E rm -rf node_modules
    DEPENDS ${manifests}
    COMMENT "Installing hls.js with npm (for an offline build, set VMESH_HLS_JS)")
endif()

file(GLOB pages CONFIGURE_DEPENDS *.css *.html *.js *.svg openapi.json)
add_custom_command(
  OUTPUT embedded_assets.cc
  COMMAND ${CMAKE_COMMAND} "-DPAGES=${pages}" -DHLS_JS=${hls_js} -DOUTPUT=embedded_assets.cc
          -P ${CMAKE_CURRENT_SOURCE_DIR}/embed_assets.cmake
  DEPENDS ${pages} ${hls_js} embed_assets.cmake
  VERBATIM)
add_library(vmesh_web STATIC embedded_assets.cc)
target_include_directories(vmesh_web PRIVATE ${PROJECT_SOURCE_DIR}/src/io)
