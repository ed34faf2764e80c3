#!/usr/bin/env bash
# Prints the licence notices of the third-party code that the programs in cmd/ contain.
set -euo pipefail
cd "$(dirname "$0")/.."

cat <<'END'
Third-party notices

pinchain and pinbench contain the software below, unmodified. `go mod download MODULE@VERSION`
fetches the source of a module.

They link statically against the go-ethereum library, which is under the GNU Lesser General Public
License, version 3 or later. To link against a modified library, add a `replace` directive to
Pinchain's go.mod and run `make build`.

The embedded contracts contain OpenZeppelin Contracts, which is under the MIT License:
https://github.com/OpenZeppelin/openzeppelin-contracts/blob/master/LICENSE

The genesis state of a devnet contains Multicall3 and the deterministic deployment proxy, as they are
in @eth-optimism/contracts-bedrock, which is under the MIT License.

======== The Go standard library

END
cat "$(go env GOROOT)/LICENSE" 2>/dev/null || echo "BSD 3-Clause License: https://go.dev/LICENSE"

printf '\n'
cat internal/portal/assets/licences.gen.txt

go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}}@{{.Version}} {{.Dir}}{{end}}{{end}}' ./cmd/... | sort -u |
  while read -r module directory; do
    printf '\n======== %s\n' "$module"
    # Subdirectories hold the notices of code that a module bundles, such as libsecp256k1.
    paths=$(find "$directory" -type f \( -iname 'licen[cs]e*' -o -iname 'copying*' -o -iname 'notice*' \) ! -name '*.go' | sort)
    if [[ -z $paths ]]; then
      # The module states its licence only in the comments before the package clauses.
      awk 'FNR == 1 { is_header = 1 } /^package / { is_header = 0 } is_header && !seen[$0]++' "$directory"/*.go
      continue
    fi
    while read -r path; do
      printf '\n-------- %s\n\n' "${path#"$directory"/}"
      cat "$path"
    done <<<"$paths"
  done
