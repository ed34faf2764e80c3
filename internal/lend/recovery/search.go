package recovery

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/bitcoin/chainreader"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/bitcoin/wallet"
	"github.com/pinchain/pinchain/internal/lend"
	"github.com/pinchain/pinchain/internal/lend/finality"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

const (
	// cacheSuffix extends Config.Directory to the directory of the cache, so that the former holds only PSBTs.
	cacheSuffix        = ".search"
	cacheFormatVersion = 1
	// searchTimeout is the time without a new block after which the search fails.
	searchTimeout = time.Minute
)

// searchState is the cache of the search. finality.Config stores it.
type searchState struct {
	GenesisHash common.Hash
	Contract    common.Address
	// ScriptsHash identifies the deposit addresses for which the blocks up to Cursor were searched.
	ScriptsHash [sha256.Size]byte
	Cursor      chainreader.Cursor
	Coins       map[wire.OutPoint]*wallet.Coin
}

// search follows the outputs that pay the deposit addresses.
type search struct {
	Config
	cache    finality.Config
	state    searchState
	deposits *wallet.Wallet
}

// openSearch continues the search of an earlier run, if that had the same addresses.
func (c Config) openSearch(templates map[string]lend.Spend) (*search, error) {
	directory, err := filepath.Abs(c.Directory)
	if err != nil {
		return nil, err
	}
	s := &search{
		Config: c, deposits: wallet.New(c.Network.ExternalParams),
		cache: finality.Config{Network: c.Network, Deployment: c.Deployment, Directory: directory + cacheSuffix, Logger: c.Logger},
	}
	for script := range templates {
		s.deposits.HasScript[script] = true
	}
	scriptsHash := sha256.Sum256([]byte(strings.Join(slices.Sorted(maps.Keys(templates)), "")))
	isLoaded, err := s.cache.LoadState(&s.state, cacheFormatVersion)
	if err != nil {
		c.Logger.Warn("cannot use the cache of the search; searching from the genesis pin", "error", err)
	}
	if !isLoaded || s.state.ScriptsHash != scriptsHash {
		s.state = searchState{c.Network.GenesisHash, c.Deployment.Lend, scriptsHash, chainreader.NewCursor(c.Network.External.Pin()), nil}
	}
	maps.Copy(s.deposits.Coins, s.state.Coins)
	s.state.Coins = s.deposits.Coins
	return s, nil
}

// saveState only logs a failure, which must not stop a recovery.
func (s *search) saveState() {
	err := os.MkdirAll(s.cache.Directory, 0o700)
	if err == nil {
		err = s.cache.SaveState(s.state, cacheFormatVersion)
	}
	if err != nil {
		s.Logger.Warn("cannot store the cache of the search; the next run repeats it", "error", err)
	}
}

func (s *search) scanChain(ctx context.Context) (*headertree.Node, error) {
	return s.Chain.Scan(ctx, &s.state.Cursor, s.deposits)
}

// scanToTip continues after each failure of the peers, for as long as they deliver further blocks.
func (s *search) scanToTip(ctx context.Context) (*headertree.Node, error) {
	defer s.saveState()
	for progressTime := time.Now(); ; {
		startHeight := s.state.Cursor.Height
		tip, err := s.scanChain(ctx)
		if err == nil {
			return tip, nil
		} else if s.state.Cursor.Height > startHeight {
			progressTime = time.Now()
			s.Logger.Warn("the search was interrupted; retrying", "external_height", s.state.Cursor.Height, "error", err)
		}
		if time.Since(progressTime) > searchTimeout || !concurrency.Sleep(ctx, pollInterval) {
			return nil, fmt.Errorf("the search stopped at external height %d, where the next run continues: %w", s.state.Cursor.Height, err)
		}
	}
}
