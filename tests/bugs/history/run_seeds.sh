#!/bin/bash
# Records and checks eight histories at once, at a 30 ms round trip and 1% loss. Needs root, and
# about 32 cores for 8 minutes. Prints each run's summary and failed rules; exits with 1 after any.
#
# Usage: run_seeds.sh BUILD_DIRECTORY OUTPUT_DIRECTORY FIRST_SEED
set -euo pipefail

build_directory=${1:?usage: run_seeds.sh BUILD_DIRECTORY OUTPUT_DIRECTORY FIRST_SEED}
output_directory=${2:?missing OUTPUT_DIRECTORY}
seed=${3:?missing FIRST_SEED}
script_directory=$(dirname "$0")
zones="--cabinets 6 --zones 1,1,2,2,3,3"
variants=(
  "--mode single --backend"
  "--mode single --backend $zones"
  "--mode single --upgrade --max-gap 3"
  "--mode single --upgrade --max-gap 3 $zones"
  "--mode multiple --backend --delete"
  "--mode multiple --backend $zones"
  "--mode multiple --upgrade"
  "--mode multiple --backend --nodes 1 --faults power_all,restart_all,kill,peers,partial,oneway"
)

run_seed() {
  local directory=$output_directory/$1 options
  read -ra options <<<"$2"
  echo "seed $1: $2"
  "$script_directory/generate_history.py" "$build_directory" "$directory" --seed "$1" \
    --duration 300 --rtt 30 --loss 1 "${options[@]}"
  "$script_directory/check_history.py" "$directory"
}

mkdir -p "$output_directory"
process_ids=()
for variant in "${variants[@]}"; do
  run_seed "$seed" "$variant" >"$output_directory/$seed.txt" 2>&1 &
  process_ids[seed++]=$!
done
status=0
for seed in "${!process_ids[@]}"; do
  wait "${process_ids[seed]}" || status=1
  grep -v '^ok' "$output_directory/$seed.txt"
done
exit "$status"
