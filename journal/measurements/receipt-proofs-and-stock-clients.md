# The cost of receipt proofs, and the latency of stock clients

These single measurements were in the RPC reference.

## Receipt proofs

Measured on a shared, busy 32-core AMD EPYC VM, with 4 validator keys and blocks of 1,000 small transactions.

| Step | Cost |
|---|---|
| Hashing the block's two tries, once, while its checkpoint votes are in flight | 4.1-4.4 ms |
| Building one proof | 5 µs, 4.8 KB |
| Verifying one proof, after the block's pairing check | 21-22 µs |
| From the certificate until all 1,000 receipts are verified, with server and client in one process limited to 4 cores | 46-48 ms over one WebSocket, 85-92 ms over HTTP |

```sh
go test -run '^$' -bench . -cpu 4 -count 3 ./internal/node/rpc/...
```

## Stock clients

On default settings, a transfer takes 279 ms from the call to the receipt with viem, and 336 ms with ethers. These are medians of 15, on a devnet on a shared 32-core VM.
