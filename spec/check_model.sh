#!/bin/sh
# Usage: check_model.sh MODEL safe|unsafe [-DNAME=VALUE]...
# Searches every state of MODEL.pml. Exits with 0 if the result is the expected one: no
# assertion fails (safe), or one does (unsafe).
set -eu

model=$(dirname "$(realpath "$0")")/$1.pml
expected_result=$2
shift 2
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

spin "$@" -a "$model" > output || { head output; exit 1; }
cc -O2 -w -DSAFETY -DNOREDUCE -DNOFAIR -DNOBOUNDCHECK -DHC4 -DMEMLIM=8192 -o pan pan.c
./pan -E -n -m100000 -w24 > output || true
grep -E 'assertion violated|states, stored|errors:|elapsed|too small|out of memory' output

if grep -q 'assertion violated' output; then
  result=unsafe
elif grep -q 'errors: 0' output && ! grep -qE 'too small|not completed' output; then
  result=safe
else
  result=incomplete
fi
echo "result=$result, expected $expected_result"
[ "$result" = "$expected_result" ]
