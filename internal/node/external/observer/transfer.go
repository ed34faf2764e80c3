package observer

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"

	"github.com/pinchain/pinchain/internal/node/external/outputindex"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// ExportIndex returns the canonical records of the index at pinHash. It fails as GetView does.
func (o *Observer) ExportIndex(pinHash chainhash.Hash) (*outputindex.Exporter, error) {
	pin, err := o.getPinHeader(pinHash)
	if err != nil {
		return nil, err
	}
	return o.index.NewExporter(pin)
}

// SetSuspended stops or resumes the download and indexing of bodies. Headers are followed throughout.
func (o *Observer) SetSuspended(isSuspended bool) {
	o.updateScheduler(func(s *scheduler) { s.isSuspended = isSuspended })
}

// ImportIndex suspends the observer, and calls fill with an importer for the index at pinHash.
// After a Commit, fill must call SetExecutedPin with pinHash.
func (o *Observer) ImportIndex(pinHash chainhash.Hash, fill func(*outputindex.Importer) error) error {
	pin, err := o.getPinHeader(pinHash)
	if err != nil {
		return err
	}
	if err := o.store.Sync(); err != nil {
		return err
	}
	o.SetSuspended(true)
	defer o.SetSuspended(false)
	importer, err := o.index.StartImport(pin)
	if err != nil {
		return err
	}
	defer importer.Release()
	return fill(importer)
}

// StoreOrphanedBranch fetches from validators the missing bodies from tipHash down to forkHash,
// exclusive, apart from those that are on the chain of pinHash again. It returns
// errkind.ErrUnavailable if one is not delivered.
func (o *Observer) StoreOrphanedBranch(ctx context.Context, tipHash, forkHash, pinHash chainhash.Hash) error {
	pin, err := o.getPinHeader(pinHash)
	for hash := tipHash; err == nil && hash != forkHash; {
		switch node := o.Headers().Get(hash); {
		case node != nil && pin.Contains(node):
			hash = forkHash
		case node != nil && o.store.HasBody(hash):
			hash = node.Parent().Hash()
		default:
			hash, err = o.storeBody(ctx, hash)
		}
	}
	return cmp.Or(err, o.store.Sync())
}

// storeBody needs no header: a snapshot skips the pin proofs that carry those of orphaned pins.
func (o *Observer) storeBody(ctx context.Context, hash chainhash.Hash) (parentHash chainhash.Hash, err error) {
	raw, err := o.GetRawBlock(hash)
	if errors.Is(err, errkind.ErrUnavailable) {
		if raw, err = o.config.FetchFromValidators(ctx, hash); err != nil || VerifyRawBlock(hash, raw) != nil {
			return parentHash, errkind.Unavailablef("no validator delivered body %s", hash)
		}
		err = o.store.PutBody(hash, raw)
	}
	if err != nil {
		return parentHash, err
	}
	var header wire.BlockHeader
	err = header.Deserialize(bytes.NewReader(raw))
	return header.PrevBlock, err
}
