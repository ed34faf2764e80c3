package outputindex

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/btcsuite/btcd/chainhash/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/bitcoin/headertree"
	"github.com/pinchain/pinchain/internal/node/external/outputindex/recordstore"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

const catalogFormatVersion = 1

// storedCatalog is the store's metadata. It mirrors catalog, with hashes in place of nodes.
type storedCatalog struct {
	FormatVersion int                  `json:"format_version"`
	Generations   []storedGeneration   `json:"generations"`
	NextBranch    recordstore.BranchID `json:"next_branch"`
}

type storedGeneration struct {
	Floor        chainhash.Hash `json:"floor"`
	Branches     []storedBranch `json:"branches"`
	ExpiryHeight bitcoin.Height `json:"expiry_height"`
	Undo         *undoLog       `json:"undo,omitempty"`
	Hold         *storedHold    `json:"hold,omitempty"`
}

type storedHold struct {
	Target       chainhash.Hash `json:"target"`
	ExpiryHeight bitcoin.Height `json:"expiry_height"`
}

type storedBranch struct {
	ID          recordstore.BranchID `json:"id"`
	FirstHeight bitcoin.Height       `json:"first_height"`
	Tip         chainhash.Hash       `json:"tip"`
}

func encodeCatalog(source catalog) ([]byte, error) {
	stored := storedCatalog{
		FormatVersion: catalogFormatVersion,
		NextBranch:    source.nextBranch,
	}
	for _, entry := range source.generations {
		encoded := storedGeneration{Floor: entry.floor.Hash(), ExpiryHeight: entry.expiryHeight, Undo: entry.undo}
		if entry.hold != nil {
			encoded.Hold = &storedHold{entry.hold.target.Hash(), entry.hold.expiryHeight}
		}
		for _, member := range entry.branches {
			encoded.Branches = append(encoded.Branches, storedBranch{member.id, member.firstHeight, member.tip.Hash()})
		}
		stored.Generations = append(stored.Generations, encoded)
	}
	return json.Marshal(stored)
}

func loadCatalog(store recordstore.Store, config Config) (catalog, error) {
	metadata, err := store.ReadMetadata()
	if err != nil || metadata == nil {
		return catalog{}, err
	}
	return decodeCatalog(metadata, config)
}

// decodeCatalog drops each generation that names a header outside config.Headers.
func decodeCatalog(metadata []byte, config Config) (catalog, error) {
	var stored storedCatalog
	if err := json.Unmarshal(metadata, &stored); err != nil {
		return catalog{}, errkind.Corruptf("catalog: %w", err)
	}
	if stored.FormatVersion != catalogFormatVersion {
		return catalog{}, fmt.Errorf("the catalog has format_version %d, expected %d", stored.FormatVersion, catalogFormatVersion)
	}
	result := catalog{nextBranch: stored.NextBranch}
	for _, encoded := range stored.Generations {
		decoded, err := encoded.resolveHeaders(config.Headers)
		if err != nil {
			config.Logger.Warn("rebuilding the output index", "reason", err)
			continue
		}
		result.generations = append(result.generations, decoded)
	}
	return result, nil
}

func (g storedGeneration) resolveHeaders(headers *headertree.Tree) (generation, error) {
	var err error
	getNode := func(hash chainhash.Hash) *headertree.Node {
		node := headers.Get(hash)
		if node == nil {
			err = errors.Join(err, fmt.Errorf("header %s is unknown", hash))
		}
		return node
	}
	result := generation{floor: getNode(g.Floor), expiryHeight: g.ExpiryHeight, undo: g.Undo}
	// The header of a target need not be durable, and no answer depends on the hold.
	if g.Hold != nil && headers.Get(g.Hold.Target) != nil {
		result.hold = &floorHold{headers.Get(g.Hold.Target), g.Hold.ExpiryHeight}
	}
	for _, member := range g.Branches {
		result.branches = append(result.branches, branch{member.ID, member.FirstHeight, getNode(member.Tip)})
	}
	return result, err
}
