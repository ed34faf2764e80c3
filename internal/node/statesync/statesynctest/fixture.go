// Package statesynctest has the stores of a validator that is current and of one that catches up.
package statesynctest

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/client/pinapi"
	"github.com/pinchain/pinchain/internal/bitcoin/bitcointest"
	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/execution/executiontest"
	"github.com/pinchain/pinchain/internal/node/external/observer"
	"github.com/pinchain/pinchain/internal/node/external/outputindex"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/payloadlog"
	"github.com/pinchain/pinchain/internal/node/readiness"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	// ExtraRecordCount gives the first section of the index several chunks.
	ExtraRecordCount = 25_000
	// ColdDirectory is that of a payload log.
	ColdDirectory = "cold"
)

// Stores is the data of one node.
type Stores struct {
	Payloads *payloadlog.Log
	// PayloadFS holds Payloads and its ColdDirectory.
	PayloadFS vfs.FS
	Observer  *observer.Observer
	Chain     *execution.Chain
	Tracker   Tracker
}

// Fixture has real stores, and no consensus.
type Fixture struct {
	t      testing.TB
	Source *executiontest.Harness
	Pin    *bitcointest.Block
	Logger *slog.Logger
	// Current has the chain of Source, and Empty the genesis.
	Current, Empty Stores
	// ReceiptDirectory is the cold directory of the chain of Empty.
	ReceiptDirectory string
}

// Tracker stands in for checkpoint.Tracker and readiness.Monitor. It makes own current when it has reached network.
type Tracker struct {
	own, network *execution.Chain
	payloads     *payloadlog.Log
}

// NewTracker returns the Tracker of the node with own and payloads.
func NewTracker(own, network *execution.Chain, payloads *payloadlog.Log) Tracker {
	return Tracker{own, network, payloads}
}

// GetVotedHeight returns the height of the own head.
func (f Tracker) GetVotedHeight() protocol.Height { return f.own.Head().Load().Height() }

// GetHeights returns the heads of the stores.
func (f Tracker) GetHeights() readiness.Heights {
	return readiness.Heights{Finalized: f.payloads.Last().Load().Height, Executed: f.own.Head().Load().Height(), Network: f.network.Head().Load().Height()}
}

// CheckCurrent fails below the head of the network.
func (f Tracker) CheckCurrent() error {
	if heights := f.GetHeights(); heights.Executed < heights.Network {
		return errkind.ErrUnavailable
	}
	return nil
}

// GetState follows CheckCurrent.
func (f Tracker) GetState() pinapi.NodeState {
	if f.CheckCurrent() != nil {
		return pinapi.StateSyncing
	}
	return pinapi.StateCurrent
}

// CountBlocks assumes a block interval of 100 ms.
func (Tracker) CountBlocks(duration time.Duration) protocol.Height {
	return protocol.Height(duration / (100 * time.Millisecond))
}

// ObtainCertificate returns the last of heights, without signatures.
func (f Tracker) ObtainCertificate(_ context.Context, heights gaps.Range) (protocol.CertifiedCheckpoint, error) {
	header, err := f.network.GetHeader(heights.Last)
	if err != nil {
		return protocol.CertifiedCheckpoint{}, err
	}
	return protocol.CertifiedCheckpoint{Checkpoint: protocol.Checkpoint{Height: heights.Last, BlockHash: header.Hash()}}, nil
}

// FetchHighestCertificate is ObtainCertificate.
func (f Tracker) FetchHighestCertificate(ctx context.Context, heights gaps.Range) (protocol.CertifiedCheckpoint, error) {
	return f.ObtainCertificate(ctx, heights)
}

// CertifyAncestor is ObtainCertificate.
func (f Tracker) CertifyAncestor(height protocol.Height) (protocol.CertifiedCheckpoint, quorum.Epoch, error) {
	certified, err := f.ObtainCertificate(context.Background(), gaps.Range{First: height, Last: height})
	return certified, 0, err
}

// ListUnprovableBlocks returns none.
func (Tracker) ListUnprovableBlocks() gaps.Set { return nil }

// NewFixture gives each section of the current index recordsPerSection records, and the first one ExtraRecordCount more unless that is 0.
func NewFixture(t testing.TB, recordsPerSection int, edits ...func(*protocol.Genesis)) *Fixture {
	f := &Fixture{t: t, Source: executiontest.NewHarness(t, edits...), Logger: slog.New(slog.NewTextHandler(t.Output(), nil))}
	f.Pin = f.Source.External.MineBlock(f.Source.External.Genesis)
	f.Current = f.openStores(f.Source.Chain)
	require.NoError(t, f.Current.Observer.ImportIndex(f.Pin.Ref.Hash, func(importer *outputindex.Importer) error {
		require.NoError(t, concurrency.RunParallel(t.Context(), outputindex.RangeCount, 8, func(_ context.Context, section int) error {
			count := recordsPerSection
			if section == 0 && count > 0 {
				count += ExtraRecordCount
			}
			return importer.WriteRange(byte(section), generateRecords(byte(section), count))
		}))
		return importer.Commit()
	}))
	replica := executiontest.NewHarness(t, edits...)
	f.ReceiptDirectory = t.TempDir()
	replica.Config.Views, replica.Config.ColdDirectory = f.Source.External, f.ReceiptDirectory
	replica.Reopen()
	f.Empty = f.openStores(replica.Chain)
	return f
}

func generateRecords(section byte, count int) []recordstore.Record {
	records, random := make([]recordstore.Record, count), rand.NewChaCha8(sha256.Sum256([]byte{section}))
	for index := range records {
		record := &records[index]
		_, _ = random.Read(record.ID[:])
		binary.BigEndian.PutUint64(record.ID[:], uint64(section)<<56+uint64(index)*(1<<56/uint64(count)))
		record.ScriptHash, record.Value, record.Height = record.ID, uint64(index), 1
	}
	return records
}

func (f *Fixture) openStores(chain *execution.Chain) Stores {
	t, network, logger := f.t, f.Source.Network, f.Logger
	payloadFS := vfs.NewMem()
	payloads, err := payloadlog.Open(payloadFS, "payloads", ColdDirectory, network, logger)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, payloads.Close()) })
	opened, err := observer.Open(observer.Config{
		Params: network.ExternalParams, SpentWindow: network.External.SpentWindow, GenesisPin: network.External.Pin(),
		Directory: t.TempDir(), IndexDirectory: t.TempDir(), Logger: logger,
		FetchFromValidators: func(context.Context, chainhash.Hash) ([]byte, error) { return nil, errkind.ErrUnavailable },
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	require.NoError(t, opened.AddCertifiedHeaders(f.Pin.ListHeadersAbove(0)))
	return Stores{Payloads: payloads, PayloadFS: payloadFS, Observer: opened, Chain: chain, Tracker: NewTracker(chain, f.Source.Chain, payloads)}
}

// ExtendSource finalizes and executes blocks that deploy one contract each.
func (f *Fixture) ExtendSource(blockCount int) {
	for range blockCount {
		payload := f.Source.NewPayload(f.Source.GetHeadPayload(), f.Pin, f.Source.SignCall(f.Source.Accounts[0], nil, nil)).Seal()
		require.NoError(f.t, f.Current.Payloads.Append(payload))
		f.Source.ExecutePayload(payload)
	}
}

// AddStorage returns an edit that adds a contract with wordCount words.
func AddStorage(wordCount int) func(*protocol.Genesis) {
	return func(genesis *protocol.Genesis) {
		account := protocol.Account{Address: common.Address{0xaa}, Code: []byte{0}}
		for index := range uint64(wordCount) {
			slot := common.Hash(sha256.Sum256(binary.BigEndian.AppendUint64(nil, index)))
			account.Storage = append(account.Storage, protocol.StorageSlot{Key: slot, Value: slot})
		}
		genesis.Accounts = append(genesis.Accounts, account)
	}
}

// CopyPayloads appends the first payloadCount payloads to the empty log.
func (f *Fixture) CopyPayloads(payloadCount protocol.Height) {
	for height := range payloadCount {
		payload, err := f.Current.Payloads.GetPayload(height + 1)
		require.NoError(f.t, err)
		require.NoError(f.t, f.Empty.Payloads.Append(payload))
	}
}
