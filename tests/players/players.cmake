# Puts players.html and the stock players that it loads into the build's directory players/.
find_program(NPM_PROGRAM npm REQUIRED)
set(players_directory ${PROJECT_BINARY_DIR}/players)
set(manifests ${CMAKE_CURRENT_LIST_DIR}/package.json ${CMAKE_CURRENT_LIST_DIR}/package-lock.json)
configure_file(${CMAKE_CURRENT_LIST_DIR}/players.html ${players_directory}/players.html COPYONLY)
add_custom_command(
  OUTPUT ${players_directory}/video.min.js
  COMMAND ${CMAKE_COMMAND} -E copy ${manifests} .
  COMMAND ${NPM_PROGRAM} ci --ignore-scripts --prefer-offline --no-audit --no-fund
          --no-update-notifier --loglevel=error
  COMMAND ${CMAKE_COMMAND} -E copy node_modules/hls.js/dist/hls.min.js
          node_modules/shaka-player/dist/shaka-player.compiled.js
          node_modules/video.js/dist/video.min.js .
  COMMAND ${CMAKE_COMMAND} -E rm -rf node_modules
  DEPENDS ${manifests}
  WORKING_DIRECTORY ${players_directory}
  COMMENT "Installing the stock players with npm")
add_custom_target(vmesh-players ALL DEPENDS ${players_directory}/video.min.js)
