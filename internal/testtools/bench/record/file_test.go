package record

import (
	"bytes"
	"fmt"
	"io"
	"math/big"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/klauspost/compress/s2"
	"github.com/stretchr/testify/require"

	"github.com/pinchain/pinchain/internal/platform/errkind"
)

func writeFile(t testing.TB, entries ...Entry) string {
	path := filepath.Join(t.TempDir(), "record")
	writer, err := Create(path)
	require.NoError(t, err)
	var group sync.WaitGroup
	for _, entry := range entries {
		group.Go(func() { writer.Write(entry) })
	}
	group.Wait()
	require.NoError(t, writer.Close())
	return path
}

func TestScanMergesFilesAndSkipsOtherKinds(t *testing.T) {
	acknowledged := &Submission{Transaction: []byte{1}, Validator: 3, AnsweredAt: Now(), Receipt: &Receipt{Height: 7, Succeeded: true}}
	refused := &Submission{Transaction: []byte{2}, Error: "overloaded"}
	paths := []string{writeFile(t, acknowledged, &Fault{Name: "kill"}), writeFile(t, &Replay{Height: 9}, refused)}
	var submissions []*Submission
	require.NoError(t, Scan(paths, Collect(&submissions)))
	require.Equal(t, []*Submission{acknowledged, refused}, submissions)
}

func TestScanVisitsManyBatchesInOrderUntilAnError(t *testing.T) {
	const entryCount, failingHeight = 2_000, 1_500
	path := filepath.Join(t.TempDir(), "record")
	writer, err := Create(path)
	require.NoError(t, err)
	for height := range uint64(entryCount) {
		writer.Write(&Replay{Height: height, Error: string(make([]byte, batchBytes/32))})
		writer.Write(&Fault{})
	}
	require.NoError(t, writer.Close())
	var visitedCount uint64
	err = Scan([]string{path}, VisitConverted(func(entry *Replay) (uint64, error) {
		if entry.Height >= failingHeight {
			return 0, fmt.Errorf("height %d fails", entry.Height)
		}
		return entry.Height, nil
	}, func(height uint64) error {
		require.Equal(t, visitedCount, height)
		visitedCount++
		return nil
	}))
	require.ErrorContains(t, err, "height 1500 fails")
	require.EqualValues(t, failingHeight, visitedCount)
}

func TestScanRejectsEveryTruncation(t *testing.T) {
	path := writeFile(t, &Fault{Name: "kill"})
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	for length := range content {
		require.NoError(t, os.WriteFile(path, content[:length], 0o600))
		require.ErrorContains(t, Scan([]string{path}), "truncated")
	}
}

func TestScanRejectsAnotherFormatVersion(t *testing.T) {
	err := scanFrames(bytes.NewBufferString("pinbench record, format 0\n"), nil)
	require.ErrorIs(t, err, errkind.ErrInvalid)
	require.ErrorContains(t, err, "format 0")
}

func TestCloseReportsFailedWrite(t *testing.T) {
	writer, err := Create(filepath.Join(t.TempDir(), "record"))
	require.NoError(t, err)
	writer.Write(&LoanBook{Price: big.NewInt(-1)})
	require.ErrorContains(t, writer.Close(), "negative")
}

func FuzzScanFrames(f *testing.F) {
	compressed, err := os.ReadFile(writeFile(f, &Submission{Receipt: &Receipt{}}))
	require.NoError(f, err)
	content, err := io.ReadAll(s2.NewReader(bytes.NewReader(compressed)))
	require.NoError(f, err)
	f.Add(content)
	f.Fuzz(func(_ *testing.T, content []byte) {
		_ = scanFrames(bytes.NewReader(content), []Visitor{Visit(func(*Submission) error { return nil })})
	})
}
