package dataset

import (
	"math/rand/v2"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/contracts/queryprobe"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
)

// WatchlistLength is the number of outputs that an account watches.
const WatchlistLength = 20

var watchlistBinding = queryprobe.NewPlainWatchlist()

// ListWatchedOutputs returns the watchlist of the account at index. It draws from UnspentSample.
func (d *Dataset) ListWatchedOutputs(index int) (outpoints []pinapi.Outpoint) {
	if index >= d.Config.WatchlistCount {
		return nil
	}
	random := rand.New(rand.NewPCG(d.Config.Seed, uint64(index)))
	for range WatchlistLength {
		outpoint := d.UnspentSample.Get(random.IntN(d.UnspentSample.Len()))
		outpoints = append(outpoints, pinapi.Outpoint{Txid: common.Hash(bitcoin.ToDisplayOrder(outpoint.Hash)), Vout: outpoint.Index})
	}
	return outpoints
}

func (d *Dataset) fillWatchlist(machine *machine, index int) {
	for _, outpoint := range d.ListWatchedOutputs(index) {
		machine.runCall(d.Addresses[index], lend.Call{To: &d.Watchlist, Data: watchlistBinding.PackWatchOutput(outpoint.Txid, outpoint.Vout)})
	}
}
