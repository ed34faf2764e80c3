package simplex

import (
	"fmt"
	"time"

	"github.com/pinchain/pinchain/internal/node/payloadfile"
	"github.com/pinchain/pinchain/internal/platform/errkind"
)

// A payload in a file is written once instead of three times, but its vote waits for a second sync.
// So a small payload stays in its record, and so does any payload while syncs are slow.
const (
	minFilePayloadBytes = 64 << 10
	maxFileSyncTime     = 40 * time.Millisecond
	// slowDiskSyncCount consecutive slow syncs indicate the disk. A lack of CPU time delays only some of them.
	slowDiskSyncCount = 8
)

// storedRecord is the value of a Record.
type storedRecord struct {
	Vote        *Vote        `rlp:"nil"`
	Certificate *Certificate `rlp:"nil"`
	Block       *Block       `rlp:"nil"`
	// PayloadLocation, if set, replaces Block.Payload.
	PayloadLocation *payloadfile.Location `rlp:"optional"`
}

// payloadFiles holds the large payloads of the write-ahead log. It is not safe for concurrent use.
type payloadFiles struct {
	writer payloadfile.Writer
	// lastViews has the highest view of a record that refers to each file. A file without records has view 0.
	lastViews map[payloadfile.FileNumber]View
	// slowSyncCount is the number of consecutive commits of the log, up to the last, that took longer than maxSyncTime.
	slowSyncCount int
	maxSyncTime   time.Duration
}

func newPayloadFiles(directory payloadfile.Directory) payloadFiles {
	return payloadFiles{
		writer:    payloadfile.Writer{Directory: directory, Catalog: new(payloadfile.Catalog), FileBytes: payloadfile.DefaultFileBytes},
		lastViews: make(map[payloadfile.FileNumber]View), maxSyncTime: maxFileSyncTime,
	}
}

func (f *payloadFiles) recordSyncTime(duration time.Duration) {
	if f.slowSyncCount++; duration <= f.maxSyncTime {
		f.slowSyncCount = 0
	}
}

func (f *payloadFiles) recordReference(record *storedRecord) {
	number := record.PayloadLocation.File
	f.lastViews[number] = max(f.lastViews[number], record.Block.Header.View)
}

// storePayloads returns the values of records, once the payloads that they refer to are durable.
func (f *payloadFiles) storePayloads(records []Record) ([]storedRecord, error) {
	var (
		stored    = make([]storedRecord, len(records))
		separated []*storedRecord
		payloads  [][]byte
	)
	for index, record := range records {
		stored[index] = storedRecord{Vote: record.Vote, Certificate: record.Certificate, Block: record.Block}
		if record.Block != nil && len(record.Block.Payload) >= minFilePayloadBytes && f.slowSyncCount < slowDiskSyncCount {
			separated, payloads = append(separated, &stored[index]), append(payloads, record.Block.Payload)
		}
	}
	if len(payloads) == 0 {
		return stored, nil
	}
	locations, err := f.writer.AppendPayloads(payloads)
	if err != nil {
		return nil, err
	}
	for index, record := range separated {
		record.Block, record.PayloadLocation = &Block{Header: record.Block.Header}, &locations[index]
		f.recordReference(record)
	}
	return stored, nil
}

// loadPayloads inverts storePayloads. stored must be the whole log, because removeFiles then removes all other files.
func (f *payloadFiles) loadPayloads(stored []storedRecord) (records []Record, err error) {
	numbers, err := f.writer.Directory.ListFiles()
	if err != nil {
		return nil, err
	}
	for _, record := range stored {
		if record.PayloadLocation != nil {
			if record.Block.Payload, err = f.writer.Directory.ReadPayload(*record.PayloadLocation); err != nil {
				return nil, fmt.Errorf("payload of view %s: %w", record.Block.Header.View, errkind.MarkIrreplaceable(err))
			}
			f.recordReference(&record)
		}
		records = append(records, Record{Vote: record.Vote, Certificate: record.Certificate, Block: record.Block})
	}
	for _, number := range numbers {
		if _, isReferenced := f.lastViews[number]; !isReferenced {
			f.lastViews[number] = 0
		}
	}
	return records, nil
}

// removeFiles follows the durable deletion of all records below view.
func (f *payloadFiles) removeFiles(view View) error {
	for number, lastView := range f.lastViews {
		if lastView < view && !f.writer.IsWriting(number) {
			if err := f.writer.Directory.RemoveFile(number); err != nil {
				return err
			}
			delete(f.lastViews, number)
		}
	}
	return nil
}
