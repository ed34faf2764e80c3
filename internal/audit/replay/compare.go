package replay

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/pinchain/pinchain/internal/node/execution"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// The values of Difference.Source.
const (
	SourceStored    = "stored"
	SourceCertified = "certified"
)

// Difference is a header field whose replayed value is not the expected one.
type Difference struct {
	// Field has the name that eth_getBlockByNumber gives it.
	Field    string `json:"field"`
	Replayed string `json:"replayed"`
	Expected string `json:"expected"`
	// Source is the origin of Expected. A certificate covers only the field "hash".
	Source string `json:"source"`
}

// fieldNotes explains the header fields whose meaning differs from Ethereum's.
var fieldNotes = map[string]string{
	"extraData": " (query digest)", "nonce": " (query count)", "mixHash": " (payload hash)", "parentBeaconBlockRoot": " (pin)",
}

func formatDifferences(differences []Difference) string {
	var text strings.Builder
	for _, d := range differences {
		fmt.Fprintf(&text, "\n  %s%s: replayed %s, %s %s", d.Field, fieldNotes[d.Field], d.Replayed, d.Source, d.Expected)
	}
	return text.String()
}

func (r *replayer) compareStoredHeader(block *execution.Block) error {
	if block.Height() >= r.source.headerCount {
		return nil
	}
	stored, err := r.source.headers.GetHeader(block.Height())
	if errors.Is(err, gaps.ErrMissing) {
		return nil
	}
	if err != nil {
		return err
	}
	if stored.Hash() == block.Hash() {
		r.result.StoredHeight = block.Height()
		return nil
	}
	replayed, replayedErr := listHeaderFields(block.Header())
	expected, expectedErr := listHeaderFields(stored.Header)
	for _, field := range slices.Sorted(maps.Keys(replayed)) {
		if replayed[field] != expected[field] {
			r.result.Differences = append(r.result.Differences, Difference{field, replayed[field], expected[field], SourceStored})
		}
	}
	return errors.Join(replayedErr, expectedErr)
}

func listHeaderFields(header *types.Header) (fields map[string]string, err error) {
	encoding, err := json.Marshal(header)
	if err == nil {
		err = json.Unmarshal(encoding, &fields)
	}
	return fields, err
}

// compareCertificate does nothing for a block without a certificate of its own.
func (r *replayer) compareCertificate(block *execution.Block) error {
	certified, err := r.source.certificates.FindAtOrAbove(block.Height())
	if errors.Is(err, errkind.ErrUnavailable) {
		return nil
	}
	if err != nil || certified.Height != block.Height() {
		return err
	}
	set := r.source.network.Epochs.GetByHeight(block.Height()).ValidatorSet
	if err := set.VerifyCertificate(certified.Statement(), certified.Certificate, set.WeakQuorum()); err != nil {
		return fmt.Errorf("stored checkpoint certificate: %w", err)
	}
	if certified.BlockHash == block.Hash() {
		r.result.CertifiedHeight = block.Height()
	} else {
		r.result.Differences = append(r.result.Differences, Difference{"hash", block.Hash().Hex(), certified.BlockHash.Hex(), SourceCertified})
	}
	return nil
}
