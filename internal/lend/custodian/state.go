package custodian

import (
	"bytes"
	"crypto/sha256"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/contracts"
	"github.com/pinchain/pinchain/internal/audit/verify"
	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/chainreader"
	"github.com/pinchain/pinchain/internal/platform/configfile"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

const (
	stateFileName = "state"
	// Version 2 adds fields, which are zero after reading version 1. Release 0.1.0 must not read it:
	// it would pay a migration like a release.
	stateFormatVersion = 2
)

// state is everything that is derived from the two chains up to Cursor. Its file is:
//
//	| format version, 1 byte | gob of state | SHA-256 of the preceding bytes |
type state struct {
	GenesisHash common.Hash
	Contract    common.Address
	// BackfillStages holds the registered accounts. BackfillHeight is the last block that the current pass has searched.
	BackfillStages map[common.Address]backfillStage
	BackfillHeight bitcoin.Height
	// KeyCount is the number of key versions with which the last blocks were scanned, or 0 if that is unknown.
	KeyCount int
	// Rescans is ascending, and its ranges are disjoint and not empty.
	Rescans []rescanRange
	Cursor  chainreader.Cursor
	Anchors verify.State
	// Deposits holds the outputs that await their claim, in the order of their discovery.
	Deposits []*deposit
	// DepositOutputs holds every scanned output that pays a registered account.
	DepositOutputs map[wire.OutPoint]depositOutput
	// Spends holds the spends of deposits that are unchecked or thefts.
	Spends map[bitcoin.OutputID]*spend
	// Payouts holds the verified, superfinal prefix of the contract's list.
	Payouts []*payout
	// RecordedPages holds the payouts that may follow Payouts, in order.
	RecordedPages []recordedPage
	// PaymentHeights holds the external height at which the output of a payout was spent.
	PaymentHeights map[bitcoin.OutputID]bitcoin.Height
	// CreditableOutputs holds, for each payout, the P2WSH outputs of its signed and its mined payments. No reorg removes one.
	CreditableOutputs map[bitcoin.OutputID][]wire.OutPoint
	// UnregisteredVersions holds, for each payout, the payments that may have been signed without a registration. The last is registered first.
	UnregisteredVersions map[bitcoin.OutputID][]contracts.PaymentVersion
	// EarlierPayoutCounts holds, by the hash of each RPC URL, the number of payouts when that node first reported a
	// contract that registers payments.
	EarlierPayoutCounts map[common.Hash]uint64
	// QueuedPayoutCount is the length of the prefix of Payouts for which every fee of the policy was added to UnregisteredVersions.
	QueuedPayoutCount uint64
}

func newState() *state {
	return &state{
		DepositOutputs: make(map[wire.OutPoint]depositOutput), Spends: make(map[bitcoin.OutputID]*spend),
		PaymentHeights: make(map[bitcoin.OutputID]bitcoin.Height), CreditableOutputs: make(map[bitcoin.OutputID][]wire.OutPoint),
		UnregisteredVersions: make(map[bitcoin.OutputID][]contracts.PaymentVersion), EarlierPayoutCounts: make(map[common.Hash]uint64),
	}
}

// loadState returns the state at the genesis pin if the file is missing or damaged.
func loadState(config Config) (*state, error) {
	initial := newState()
	initial.GenesisHash, initial.Contract, initial.Cursor = config.Network.GenesisHash, config.Deployment.Lend, chainreader.NewCursor(config.Network.External.Pin())
	path := filepath.Join(config.Directory, stateFileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return initial, nil
	} else if err != nil {
		return nil, err
	}
	saved, err := decodeState(content)
	if err != nil {
		config.Logger.Warn("state file is unusable; scanning again from the genesis pin", "path", path, "error", err)
		return initial, nil
	}
	if saved.GenesisHash != initial.GenesisHash || saved.Contract != initial.Contract {
		return nil, fmt.Errorf("%s belongs to contract %s of network %s, expected contract %s of network %s",
			path, saved.Contract, saved.GenesisHash, initial.Contract, initial.GenesisHash)
	}
	return saved, nil
}

func decodeState(content []byte) (*state, error) {
	checksumOffset := len(content) - sha256.Size
	if checksumOffset < 1 || sha256.Sum256(content[:checksumOffset]) != [sha256.Size]byte(content[checksumOffset:]) {
		return nil, errkind.Corruptf("checksum mismatch")
	}
	if content[0] < 1 || content[0] > stateFormatVersion {
		return nil, fmt.Errorf("format version is %d, expected 1..%d", content[0], stateFormatVersion)
	}
	decoded := newState()
	return decoded, gob.NewDecoder(bytes.NewReader(content[1:checksumOffset])).Decode(decoded)
}

func (s *state) save(directory string) error {
	content := bytes.NewBuffer([]byte{stateFormatVersion})
	if err := gob.NewEncoder(content).Encode(s); err != nil {
		return err
	}
	checksum := sha256.Sum256(content.Bytes())
	return configfile.Write(filepath.Join(directory, stateFileName), append(content.Bytes(), checksum[:]...), 0o600)
}
