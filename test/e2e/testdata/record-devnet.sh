#!/bin/bash
# Records the stored devnet of upgrade_test.go: loans, payouts, a deep reorg, a replaced key if the release has epochs, and a kill under load.
# Usage: record-devnet.sh RELEASED_PINCHAIN ARCHIVE.tar.zst
# It needs cast, curl, jq and zstd. Run it with the clock set years back: nodes do not resume a chain whose last block is in their future.
# To do so without root, build the release with -overlay, and a time.go in which Now subtracts the years.
set -euo pipefail
pinchain=$(realpath "$1") archive=$(realpath "$2") scratch=$(mktemp -d)
payee=bcrt1qw508d6qejxtdg4y5r3zarvary0c5xw7kygt080
cd "$scratch"

wait_until() {
  for _ in {1..600}; do "$@" >/dev/null 2>&1 && return || sleep 0.1; done
  echo "timeout: $*" >&2 && return 1
}
call_rpc() {
  curl -sS --json "{\"jsonrpc\":\"2.0\",\"id\":1,\"method\":\"$1\",\"params\":[${2:-}]}" "$ETH_RPC_URL" | jq -ce .result
}
has_status() { call_rpc pin_getStatus | jq -e "$1"; }
run_network() { "$pinchain" network "${@:2}" --config "devnet/validator-$1/node.toml"; }
has_deep_reorg() { call_rpc pin_getReorgs 0,8 | jq -e 'any(.deep)'; }

"$pinchain" devnet --rpc '' --outputs 100 --custodian >devnet.log &
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$scratch"' EXIT
wait_until grep 'The devnet is ready' devnet.log
ETH_RPC_URL=$(jq -r '.rpc_urls[0]' devnet/endpoints.json)
export ETH_RPC_URL
"$pinchain" sim set --block-interval 400ms --fork-rate 0 --transactions-per-block 2

for account in 0 1 2; do
  "$pinchain" sim pay "$("$pinchain" lend address --account $account | grep -o 'bcrt1[0-9a-z]*')" 1
done
for account in 0 1 2; do wait_until "$pinchain" lend borrow 999 --account $account; done
loan_hash=$("$pinchain" lend borrow 1 | tee acknowledged.txt | grep -om1 '0x[0-9a-f]\{64\}')
for _ in 0 1; do
  released_outputs+=("$("$pinchain" sim pay "$("$pinchain" lend address --account 3 | grep -o 'bcrt1[0-9a-z]*')" 1 | grep -o '[0-9a-f]\{64\}:[0-9]*')")
done
wait_until "$pinchain" lend release "${released_outputs[0]}" "$payee" --account 3
"$pinchain" lend wait-payout "${released_outputs[0]}"
"$pinchain" sim reorg 10
wait_until has_deep_reorg
wait_until has_status '.superfinalHeight > 0'
wait_until "$pinchain" verify transaction "$loan_hash" --export superfinal.proof
if "$pinchain" help | grep -q '^  network'; then
  run_network 1 new-key key.json
  hash=$(run_network 0 propose change.json --replace validator-1=key.json | grep -o '0x[0-9a-f]\{64\}' | tail -1)
  wait_until run_network 0 check change.json
  for index in 0 2 3; do run_network $index sign change.json $index.signature --hash "$hash"; done
  run_network 0 submit change.json ./*.signature
fi
# This creation code hashes 32 KB 16 times. The current prices would fail it at this gas limit.
cast send --private-key "$(cat devnet/accounts/3.key)" --gas-limit 160000 --create "0x$(printf '6180005f20%.0s' {1..16})" --json |
  jq -r .transactionHash >>acknowledged.txt

for account in 1 2; do
  while "$pinchain" lend borrow 2 --account $account --timeout 3s && "$pinchain" lend repay 1 --account $account --timeout 3s; do :; done >>acknowledged.txt &
done
sleep 3
for hash in $(grep -o '0x[0-9a-f]\{64\}' acknowledged.txt); do
  jq -cn --argjson receipt "$(call_rpc eth_getTransactionReceipt "\"$hash\"")" --argjson proof "$(call_rpc pin_getReceiptProof "\"$hash\"")" '$ARGS.named'
done | jq -cs . >receipts.json

# This payout is unpaid at the kill.
"$pinchain" sim set --block-interval 1h
"$pinchain" lend release "${released_outputs[1]}" "$payee" --account 3 >>acknowledged.txt

# One validator stops first, so that the disks end at different heights.
mapfile -t validator_pids < <(awk '/^validator-/ { print $3 }' devnet.log)
kill -KILL "${validator_pids[3]}"
sleep 1.5
kill -KILL "${validator_pids[@]:0:3}"
kill $(jobs -p) 2>/dev/null || true
wait
tar --exclude=node.log --exclude=custodian.log --sort=name --owner=0 --group=0 -c devnet receipts.json acknowledged.txt superfinal.proof | zstd -19 --long=24 -fo "$archive"
