# Writes OUTPUT, which defines get_assets of src/io/web/assets.h with the files PAGES and HLS_JS.
set(type.css "text/css; charset=utf-8")
set(type.html "text/html; charset=utf-8")
set(type.js "text/javascript; charset=utf-8")
set(type.json "application/json")
set(type.svg "image/svg+xml")

function(append_asset name path)
  get_filename_component(extension ${name} LAST_EXT)
  file(SHA256 ${path} digest)
  file(READ ${path} hex HEX)
  string(REGEX REPLACE "(..)" "\\\\x\\1" bytes "${hex}")
  file(APPEND ${OUTPUT} "    {\"${name}\", \"${type${extension}}\", \"${digest}\", \"${bytes}\"sv},\n")
endfunction()

file(WRITE ${OUTPUT} [[
#include "web/assets.h"

std::span<const vmesh::web::Asset> vmesh::web::get_assets() {
  using namespace std::string_view_literals;
  static constexpr Asset kAssets[] = {
]])
append_asset(hls.js ${HLS_JS})
foreach(path IN LISTS PAGES)
  get_filename_component(name ${path} NAME)
  append_asset(${name} ${path})
endforeach()
file(APPEND ${OUTPUT} "  };\n  return kAssets;\n}\n")
