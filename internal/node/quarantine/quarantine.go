// Package quarantine protects a restored network from a validator that the operators had given up, and that returns with its old disk.
//
// Such a validator may hold later blocks than the backup, which the others have replaced. Their certificates are still
// valid, so its peers would follow them, and exit at the first block that contradicts their own. A node therefore ignores each
// validator that `pinchain recover` named as absent, until that validator's last payload is in the node's own chain.
package quarantine

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rlp"
	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/node/epochs"
	"github.com/pinchain/pinchain/internal/node/p2p"
	"github.com/pinchain/pinchain/internal/node/payloadlog"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/platform/statefile"
	"github.com/pinchain/pinchain/internal/protocol"
	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

const (
	pollInterval = 250 * time.Millisecond
	// requestTimeout keeps one silent validator from delaying the release of the others for long.
	requestTimeout = 2 * time.Second
	maxReplyBytes  = 64
)

// Record lists the validators in quarantine. It has no effect in an epoch that begins after Time, where their certificates are invalid.
type Record struct {
	Epoch quorum.Epoch
	Peers []quorum.ValidatorIndex
	// Time is that of the command.
	Time protocol.Timestamp `rlp:"optional"`
	// IsFromEarlierEpoch is set if the command named the validators of an earlier epoch, whose successors may take part in the restore.
	IsFromEarlierEpoch bool `rlp:"optional"`
}

// LocateFile returns the file of the Record in dataDirectory.
func LocateFile(filesystem vfs.FS, dataDirectory string) statefile.File[Record] {
	return statefile.File[Record]{FS: filesystem, Path: filepath.Join(dataDirectory, "absent-validators"), Version: 1}
}

// lastPayload is the reply on p2p.ChannelLastPayload. The request is empty.
type lastPayload struct {
	Height protocol.Height
	Hash   common.Hash
	// IsRestored states that the sender was restored in this epoch, and has no new block yet.
	IsRestored bool `rlp:"optional"`
}

// Config holds the dependencies of a Service.
type Config struct {
	Network *protocol.Network
	Self    quorum.ValidatorIndex
	// Names has the name of each validator.
	Names    []string
	Locator  epochs.Locator
	Mesh     *p2p.Mesh
	Payloads *payloadlog.Log
	File     statefile.File[Record]
	Logger   *slog.Logger
}

// Service ends the quarantines of one epoch, and tells other validators this node's last payload.
type Service struct {
	config  Config
	service *p2p.Service
	peers   []quorum.ValidatorIndex
	// record is the stored one at the start, or nil if that is missing or of another epoch.
	record *Record
}

// Open quarantines the recorded validators in config.Mesh, which must not run yet.
func Open(config Config) (*Service, error) {
	s := &Service{config: config}
	s.service = config.Mesh.OpenService(p2p.ServiceConfig{
		ID: p2p.ChannelLastPayload, MaxReplyBytes: maxReplyBytes,
		Serve: func(quorum.ValidatorIndex, []byte) ([]byte, error) {
			last := config.Payloads.Last().Load()
			return protocol.MustEncodeRLP(&lastPayload{last.Height, last.Hash, s.awaitsFirstBlock()}), nil
		},
	})
	record, err := config.File.Read()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		// The text alone is kept, because a repair of the derived data would not help.
		return nil, fmt.Errorf("%s; repeat `pinchain recover resume-from-backup --absent`, or delete the file if every validator has returned", err.Error())
	}
	if err == nil && record.Epoch < config.Network.Epoch() && config.Network.GetParentPayload().Timestamp < record.Time {
		// Another validator's newer backup has led this node into the epoch.
		record.Peers = config.Locator.FindLaterIndexes(config.Network.Epochs.List()[record.Epoch], record.Peers, config.Network)
		record.Epoch, record.IsFromEarlierEpoch = config.Network.Epoch(), true
		if err := config.File.Write(record); err != nil {
			return nil, err
		}
	}
	if err == nil && record.Epoch == config.Network.Epoch() {
		s.record = &record
	}
	for _, peer := range record.Peers {
		if s.record != nil && peer != config.Self && int(peer) < len(config.Names) {
			s.peers = append(s.peers, peer)
			config.Mesh.QuarantinePeer(peer)
		}
	}
	return s, nil
}

// GetRecord returns the Record of the epoch as Open found it, which may name no validator, or nil.
func (s *Service) GetRecord() *Record { return s.record }

// Run returns once no validator is in quarantine, or when ctx ends.
func (s *Service) Run(ctx context.Context) error {
	warnings := rate.Sometimes{Interval: time.Minute}
	for len(s.peers) > 0 && concurrency.Sleep(ctx, pollInterval) {
		for _, peer := range slices.Clone(s.peers) {
			last, isKnown := s.fetchLastPayload(ctx, peer)
			if !isKnown {
				continue
			}
			mayReturn, err := s.mayReturn(last)
			if err == nil && mayReturn {
				err = s.releasePeer(peer)
			}
			if err != nil {
				return err
			}
			if !mayReturn {
				warnings.Do(func() { s.reportPeer(peer, last) })
			}
		}
	}
	return nil
}

func (s *Service) fetchLastPayload(ctx context.Context, peer quorum.ValidatorIndex) (last lastPayload, isKnown bool) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	reply, err := s.service.Request(ctx, peer, nil)
	return last, err == nil && rlp.DecodeBytes(reply, &last) == nil
}

func (s *Service) awaitsFirstBlock() bool {
	return s.record != nil && s.config.Payloads.Last().Load().Timestamp < s.record.Time
}

// mayReturn reports whether the sender of last holds no discarded block. The later blocks of a restored successor are those of the newest backup.
func (s *Service) mayReturn(last lastPayload) (bool, error) {
	if s.record.IsFromEarlierEpoch && last.IsRestored && s.awaitsFirstBlock() {
		return true, nil
	}
	return s.isInChain(last)
}

// isInChain is false for a payload that this node has pruned or not finalized yet.
func (s *Service) isInChain(last lastPayload) (bool, error) {
	if last.Height < s.config.Network.GetFirstHeight() {
		return true, nil
	}
	own, err := s.config.Payloads.GetPayload(last.Height)
	if errors.Is(err, errkind.ErrUnavailable) {
		return false, nil
	}
	return err == nil && own.Hash == last.Hash, err
}

func (s *Service) releasePeer(peer quorum.ValidatorIndex) error {
	s.peers = slices.DeleteFunc(s.peers, func(other quorum.ValidatorIndex) bool { return other == peer })
	s.config.Mesh.ReleasePeer(peer)
	s.config.Logger.Info("an absent validator has returned", "validator", s.config.Names[peer])
	record := *s.record
	record.Peers = s.peers
	return s.config.File.Write(record)
}

func (s *Service) reportPeer(peer quorum.ValidatorIndex, last lastPayload) {
	s.config.Logger.Warn("ignoring a validator that was named with --absent, because its last block is not in this node's chain: its operator must move its "+
		"data_directory, derived_directory and key.json.epochs aside, and restart it; if no block has followed the restore, repeat `pinchain recover resume-from-backup` without that name instead",
		"validator", s.config.Names[peer], "last_height", last.Height)
}
