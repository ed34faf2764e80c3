#!/bin/sh
# Usage: compare.sh pool|lanes COMMIT [test flags]
# Runs testdata/compare_test.go in a temporary clone at COMMIT, and prints one line for each run. The named cases are in
# the test files of test/consensus, which no other package can import.
set -eu
design=$1 commit=$2
shift 2
source_directory=$(cd "$(dirname "$0")" && pwd)
clone_directory=$(mktemp -d)
trap 'rm -rf "$clone_directory"' EXIT
git clone -q "$source_directory/../.." "$clone_directory"
cd "$clone_directory"
git checkout -q "$(git -C "$source_directory" rev-parse "$commit")"
cp "$source_directory/testdata/compare_test.go" test/consensus
case $design in
pool) ;;
lanes) cp -r experiments/lanes internal && cp "$source_directory/testdata/lanes_test.go" test/consensus ;;
*) echo "the design is $design, expected pool or lanes" >&2 && exit 2 ;;
esac
go test -trimpath ./test/consensus -v -timeout 2h -run Compare "$@"
