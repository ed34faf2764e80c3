package liar

import (
	"maps"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/pinchain/pinchain/internal/platform/configfile"
)

const evidenceSaveInterval = 250 * time.Millisecond

// counter counts how often one lie was told. It is safe for concurrent use.
type counter struct {
	toldCount, variantCount atomic.Uint64
}

func (c *counter) countLie() { c.toldCount.Add(1) }

// countIfSent takes and returns the result of a p2p.SendFunc.
func (c *counter) countIfSent(isSent bool) bool {
	if isSent {
		c.countLie()
	}
	return isSent
}

// selectVariant cycles through 0 to count-1.
func (c *counter) selectVariant(count uint64) uint64 { return (c.variantCount.Add(1) - 1) % count }

// evidence holds the counter of each configured lie.
type evidence map[string]*counter

func getEvidencePath(configPath string) string {
	return filepath.Join(filepath.Dir(configPath), "lies.json")
}

// ReadEvidence returns how often the last liar that ran on configPath told each of its lies.
func ReadEvidence(configPath string) (counts map[string]uint64, err error) {
	err = configfile.ReadJSON(getEvidencePath(configPath), &counts)
	return counts, err
}

// saveUntil keeps the counts in the file at path, and saves them a last time once stopped is closed.
func (e evidence) saveUntil(stopped <-chan struct{}, path string) error {
	var saved map[string]uint64
	for isStopped := false; ; {
		counts := make(map[string]uint64)
		for name, counter := range e {
			counts[name] = counter.toldCount.Load()
		}
		if !maps.Equal(counts, saved) {
			if err := configfile.WriteJSON(path, counts, 0o644); err != nil {
				return err
			}
			saved = counts
		}
		if isStopped {
			return nil
		}
		select {
		case <-stopped:
			isStopped = true
		case <-time.After(evidenceSaveInterval):
		}
	}
}
