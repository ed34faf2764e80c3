package payloadlog

import (
	"crypto/sha256"
	"errors"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/node/coldstore"
	"github.com/pinchain/pinchain/internal/node/gaps"
	"github.com/pinchain/pinchain/internal/node/payloadfile"
	"github.com/pinchain/pinchain/internal/platform/durablefs"
	"github.com/pinchain/pinchain/internal/platform/kvstore"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/protocoltest"
	"github.com/pinchain/pinchain/internal/testtools/crashtest"
)

const (
	logDirectory     = "/data/payloads"
	transactionBytes = 2000
	// payloadsPerFile follows from the FileBytes of a votingLog.
	payloadsPerFile = 3
)

// buildPayloads returns the payloads up to lastHeight by height. Each has one incompressible transaction.
func buildPayloads(network *protocol.Network, lastHeight int) []*protocol.SealedPayload {
	payloads := []*protocol.SealedPayload{network.GenesisPayload()}
	for index := range lastHeight {
		child := payloads[index].NewChild(payloads[index].Timestamp + 1)
		child.Transactions = [][]byte{make([]byte, transactionBytes)}
		_, _ = rand.NewChaCha8(sha256.Sum256(payloads[index].Encoding)).Read(child.Transactions[0]) // It never fails.
		payloads = append(payloads, child.Seal())
	}
	return payloads
}

// votingLog is a log with the writer of a consensus store.
type votingLog struct {
	*Log
	writer payloadfile.Writer
}

func openVotingLog(filesystem vfs.FS, network *protocol.Network) (*votingLog, error) {
	directory := payloadfile.Directory{FS: filesystem, Path: "/data/consensus"}
	if err := durablefs.CreateDirectory(filesystem, directory.Path, 0o700); err != nil {
		return nil, err
	}
	log, err := Open(filesystem, logDirectory, "/cold", network, slog.New(slog.DiscardHandler))
	if err != nil {
		return nil, err
	}
	return &votingLog{log, payloadfile.Writer{Directory: directory, Catalog: log.Catalog(), FileBytes: payloadsPerFile * transactionBytes}}, nil
}

func mustOpenVotingLog(t *testing.T, filesystem vfs.FS, network *protocol.Network) *votingLog {
	log, err := openVotingLog(filesystem, network)
	require.NoError(t, err)
	return log
}

// finalizePayloads writes each payload to a file and appends it. Like the consensus store, it then removes its full files.
func (l *votingLog) finalizePayloads(payloads ...*protocol.SealedPayload) error {
	for _, payload := range payloads {
		locations, err := l.writer.AppendPayloads([][]byte{payload.Encoding})
		if err == nil {
			err = l.Append(payload)
		}
		if err == nil && !l.writer.IsWriting(locations[0].File) {
			err = l.writer.Directory.RemoveFile(locations[0].File)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *votingLog) Close() error { return errors.Join(l.writer.Close(), l.Log.Close()) }

func requireLinks(t *testing.T, log *votingLog, expected ...payloadfile.FileNumber) {
	t.Helper()
	actual, err := log.files.ListFiles()
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

// Step k finalizes payload k and prunes up to k-retainedCount.
func TestDiskFaultsWithLinkedFiles(t *testing.T) {
	const retainedCount = 4
	network := protocoltest.NewFixture(t, 1).Network
	payloads := buildPayloads(network, 11)
	finalizeRemaining := func(log *votingLog, confirm func(int)) error {
		for _, payload := range payloads[log.Last().Load().Height+1:] {
			if err := log.finalizePayloads(payload); err != nil {
				return err
			}
			confirm(int(payload.Height))
			if err := log.PrunePayloads(max(payload.Height, retainedCount) - retainedCount); err != nil {
				return err
			}
		}
		return nil
	}
	checkPayloads := func(t *testing.T, log *votingLog) error {
		lastHeight := log.Last().Load().Height
		for _, expected := range payloads[1 : lastHeight+1] {
			payload, err := log.GetPayload(expected.Height)
			if errors.Is(err, gaps.ErrMissing) && expected.Height+retainedCount <= lastHeight {
				continue
			} else if err != nil {
				return err
			}
			require.Equal(t, expected.Encoding, payload.Encoding)
		}
		return nil
	}
	crashtest.Run(t, crashtest.Subject{
		MaxCaseCount: 150,
		Write: func(filesystem vfs.FS, confirm func(int)) error {
			log, err := openVotingLog(filesystem, network)
			if err != nil {
				return err
			}
			return errors.Join(finalizeRemaining(log, confirm), log.Close())
		},
		Verify: func(t *testing.T, filesystem vfs.FS, confirmedStep int) error {
			log, err := openVotingLog(filesystem, network)
			if err != nil {
				return err
			}
			defer log.Close()
			require.GreaterOrEqual(t, int(log.Last().Load().Height), confirmedStep)
			if err := checkPayloads(t, log); err != nil {
				return err
			}
			if err := finalizeRemaining(log, func(int) {}); err != nil {
				return err
			}
			return checkPayloads(t, log)
		},
	})
}

func TestPruningRemovesOnlyLinksWithoutRecords(t *testing.T) {
	network := protocoltest.NewFixture(t, 1).Network
	log, payloads := mustOpenVotingLog(t, vfs.NewMem(), network), buildPayloads(network, 8)
	defer log.Close()
	require.NoError(t, log.finalizePayloads(payloads[1:5]...))
	require.NoError(t, log.Append(payloads[5]))
	requireLinks(t, log, 1, 4)
	require.NoError(t, log.PrunePayloads(2))
	requireLinks(t, log, 1, 4)
	require.NoError(t, log.PrunePayloads(4))
	requireLinks(t, log)

	// The writer continues the file whose link was removed.
	require.NoError(t, log.finalizePayloads(payloads[6:]...))
	requireLinks(t, log, 6, 8)
	requireStoredPayloads(t, log.Log, payloads[5:])
}

func TestPowerLossRestoresNoRecordOfARemovedLink(t *testing.T) {
	network, filesystem := protocoltest.NewFixture(t, 1).Network, vfs.NewCrashableMem()
	log := mustOpenVotingLog(t, filesystem, network)
	defer log.Close()
	require.NoError(t, log.finalizePayloads(buildPayloads(network, payloadsPerFile+1)[1:]...))
	require.NoError(t, log.PrunePayloads(payloadsPerFile))
	require.NoError(t, durablefs.SyncDirectory(filesystem, logDirectory)) // The kernel may do this at any time.

	recovered := mustOpenVotingLog(t, filesystem.CrashClone(vfs.CrashCloneCfg{}), network)
	defer recovered.Close()
	requireLinks(t, recovered, payloadsPerFile+1)
	require.Equal(t, gaps.Set{{First: 1, Last: payloadsPerFile}}, recovered.ListGaps())
}

func TestAppendCopiesAPayloadWhoseFileCannotBeLinked(t *testing.T) {
	network := protocoltest.NewFixture(t, 1).Network
	log, payloads := mustOpenVotingLog(t, vfs.NewMem(), network), buildPayloads(network, 2)
	defer log.Close()
	locations, err := log.writer.AppendPayloads([][]byte{payloads[1].Encoding, payloads[2].Encoding})
	require.NoError(t, err)
	require.NoError(t, log.writer.Directory.RemoveFile(locations[0].File))
	require.NoError(t, log.Append(payloads[1:]...))
	requireLinks(t, log)
	requireStoredPayloads(t, log.Log, payloads[1:])
}

func TestLinkedPayloadsStayReadableWhileTheyMoveToColdFiles(t *testing.T) {
	network, filesystem := protocoltest.NewFixture(t, 1).Network, vfs.NewMem()
	require.NoError(t, filesystem.MkdirAll("/cold", 0o700))
	log, payloads := mustOpenVotingLog(t, filesystem, network), buildPayloads(network, coldstore.FileBlocks+2)
	defer log.Close()
	require.NoError(t, log.finalizePayloads(payloads[1:]...))
	var mover errgroup.Group
	isMoved := make(chan struct{})
	mover.Go(func() error {
		defer close(isMoved)
		return log.MovePayloads(t.Context(), coldstore.FileBlocks+1)
	})
	for isLastPass := false; !isLastPass; {
		select {
		case <-isMoved:
			isLastPass = true
		default:
		}
		requireStoredPayloads(t, log.Log, payloads[1:])
	}
	require.NoError(t, mover.Wait())
	requireLinks(t, log, coldstore.FileBlocks+1)
}

func TestDamagedLinksAreReportedAndSalvagedAroundTheDamage(t *testing.T) {
	network, files, monitor := protocoltest.NewFixture(t, 1).Network, vfs.NewMem(), kvstore.NewMonitor()
	log, payloads := mustOpenVotingLog(t, monitor.WrapFS(files, ErrLogCorrupt), network), buildPayloads(network, 10)
	require.NoError(t, log.finalizePayloads(payloads[1:]...))
	requireLinks(t, log, 1, 4, 7, 10)
	content, err := files.UnsafeGetFileDataBuffer(logDirectory + "/000000000001.payloads")
	require.NoError(t, err)
	content[len(content)/2] ^= 1
	require.NoError(t, log.files.RemoveFile(7))
	_, err = log.GetPayload(2)
	require.ErrorIs(t, err, ErrLogCorrupt)
	require.ErrorIs(t, monitor.Run(t.Context()), ErrLogCorrupt)
	require.NoError(t, log.Close())

	_, err = SalvageLog(t.Context(), files, logDirectory, "", network, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	log = mustOpenVotingLog(t, files, network)
	defer log.Close()
	require.Equal(t, gaps.Set{{First: 2, Last: 2}, {First: 7, Last: 9}}, log.ListGaps())
	requireStoredPayloads(t, log.Log, []*protocol.SealedPayload{payloads[1], payloads[3], payloads[4], payloads[6], payloads[10]})
}
