package liar

import (
	"maps"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/pinchain/pinchain/internal/platform/configfile"
)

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

// RemoveEvidence deletes the counts of any earlier liar on configPath.
func RemoveEvidence(configPath string) error { return os.RemoveAll(getEvidencePath(configPath)) }

func newEvidence(lies []string) evidence {
	counters := make(evidence)
	for _, name := range lies {
		counters[name] = new(counter)
	}
	return counters
}

// evidenceFile keeps the counts of the latest lies at path.
type evidenceFile struct {
	path     string
	counters evidence
	saved    map[string]uint64
}

func (f *evidenceFile) saveCounts() error {
	counts := make(map[string]uint64)
	for name, counter := range f.counters {
		counts[name] = counter.toldCount.Load()
	}
	if maps.Equal(counts, f.saved) {
		return nil
	}
	f.saved = counts
	return configfile.WriteJSON(f.path, counts, 0o644)
}
