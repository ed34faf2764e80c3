// Package relay is a caching proxy between observers and simulator nodes. It takes one copy of each
// block from the simulator, whose link could not deliver a reorg to 150 validators in time.
//
// Each observer gets its own upstream connection, so the simulator still decides what it may see.
// Only a block that this connection has announced comes from the cache, and only at its first request.
package relay

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"
	"github.com/btcsuite/btcd/wire/v2"
	"github.com/ethereum/go-ethereum/common/lru"
	"golang.org/x/sync/errgroup"

	"github.com/pinchain/pinchain/internal/platform/concurrency"
)

const (
	// cachedBlockCount exceeds the length of a reorg in the scenarios. That many full blocks take 90 MB.
	cachedBlockCount = 128
	// maxDownloadWait bounds the wait for a block that another connection downloads.
	maxDownloadWait = time.Second
	// maxQueuedRequests exceeds the open requests of an observer.
	maxQueuedRequests = 1024
)

// Relay is safe for concurrent use.
type Relay struct {
	logger    *slog.Logger
	mutex     sync.Mutex
	downloads lru.BasicLRU[wire.InvVect, *download]
}

// download is one request to the simulator. After done, block is its reply if that is a block.
type download struct {
	done  chan struct{}
	block frame
}

// frame is one message: | network, 4 | command, 12 | payload length, 4 | checksum, 4 | payload |.
type frame []byte

func readFrame(reader io.Reader) (frame, error) {
	header := make(frame, wire.MessageHeaderSize)
	if _, err := io.ReadFull(reader, header); err != nil {
		return nil, err
	}
	length := binary.LittleEndian.Uint32(header[4+wire.CommandSize:])
	if length > wire.MaxBlockPayload {
		return nil, fmt.Errorf("message has %d bytes, expected at most %d", length, wire.MaxBlockPayload)
	}
	message := slices.Grow(header, int(length))[:len(header)+int(length)]
	_, err := io.ReadFull(reader, message[len(header):])
	return message, err
}

func (f frame) getCommand() string { return string(bytes.TrimRight(f[4:][:wire.CommandSize], "\x00")) }

// decodeInto reports whether f is a valid message of the type of target.
func (f frame) decodeInto(target wire.Message) bool {
	return f.getCommand() == target.Command() && target.BtcDecode(bytes.NewReader(f[wire.MessageHeaderSize:]), wire.ProtocolVersion, wire.BaseEncoding) == nil
}

// New returns a relay with an empty cache.
func New(logger *slog.Logger) *Relay {
	return &Relay{logger: logger, downloads: lru.NewBasicLRU[wire.InvVect, *download](cachedBlockCount)}
}

// Serve connects each client of listener to the simulator node at upstreamAddress, until ctx ends.
func (r *Relay) Serve(ctx context.Context, listener net.Listener, upstreamAddress string) error {
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for {
		downstream, err := listener.Accept()
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		go func() {
			defer downstream.Close()
			accepted := &session{relay: r, downstream: downstream, requests: make(chan blockRequest, maxQueuedRequests), replies: make(chan frame)}
			r.logger.Debug("observer disconnected", "address", downstream.RemoteAddr(), "error", accepted.run(ctx, upstreamAddress))
		}()
	}
}

// joinDownload returns the download of item. If isNew, the caller must complete it.
func (r *Relay) joinDownload(item wire.InvVect) (joined *download, isNew bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	joined, exists := r.downloads.Get(item)
	if !exists {
		joined = &download{done: make(chan struct{})}
		r.downloads.Add(item, joined)
	}
	return joined, !exists
}

// session is one observer's connection. Each frame is one Write, so concurrent ones do not interleave.
type session struct {
	relay                *Relay
	downstream, upstream net.Conn
	// announced holds the hash of each block that upstream has announced and downstream has not requested.
	announced sync.Map
	requests  chan blockRequest
	replies   chan frame
}

type blockRequest struct {
	network wire.BitcoinNet
	item    wire.InvVect
}

func (s *session) run(ctx context.Context, upstreamAddress string) (err error) {
	if s.upstream, err = new(net.Dialer).DialContext(ctx, "tcp", upstreamAddress); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { _, _ = s.upstream.Close(), s.downstream.Close() })
	group.Go(func() error { return forwardFrames(ctx, s.downstream, s.upstream, s.interceptRequest) })
	group.Go(func() error { return forwardFrames(ctx, s.upstream, s.downstream, s.interceptReply) })
	group.Go(func() error { return concurrency.ConsumeQueue(ctx, s.requests, s.answerRequest) })
	return group.Wait()
}

// forwardFrames copies the frames for which intercept returns false.
func forwardFrames(ctx context.Context, source, target net.Conn, intercept func(context.Context, frame) bool) error {
	for {
		message, err := readFrame(source)
		if err == nil && !intercept(ctx, message) {
			_, err = target.Write(message)
		}
		if err != nil {
			return err
		}
	}
}

func areAllBlocks(items []*wire.InvVect) bool {
	return !slices.ContainsFunc(items, func(item *wire.InvVect) bool { return item.Type&^wire.InvWitnessFlag != wire.InvTypeBlock })
}

func (s *session) interceptRequest(ctx context.Context, message frame) bool {
	var request wire.MsgGetData
	if !message.decodeInto(&request) || !areAllBlocks(request.InvList) {
		return false
	}
	for _, item := range request.InvList {
		select {
		case s.requests <- blockRequest{wire.BitcoinNet(binary.LittleEndian.Uint32(message)), *item}:
		case <-ctx.Done():
		}
	}
	return true
}

func (s *session) interceptReply(ctx context.Context, message frame) bool {
	var announcement wire.MsgHeaders
	if message.decodeInto(&announcement) {
		for _, header := range announcement.Headers {
			s.announced.Store(header.BlockHash(), nil)
		}
	}
	var missing wire.MsgNotFound
	isReply := message.getCommand() == wire.CmdBlock || message.decodeInto(&missing) && areAllBlocks(missing.InvList)
	if isReply {
		select {
		case s.replies <- message:
		case <-ctx.Done():
		}
	}
	return isReply
}

func (s *session) answerRequest(ctx context.Context, request blockRequest) error {
	reply, err := s.obtainReply(ctx, request)
	if err == nil {
		_, err = s.downstream.Write(reply)
	}
	return err
}

func (s *session) takeAnnouncement(hash chainhash.Hash) bool {
	_, isAnnounced := s.announced.LoadAndDelete(hash)
	return isAnnounced
}

func (s *session) obtainReply(ctx context.Context, request blockRequest) (frame, error) {
	if !s.takeAnnouncement(request.item.Hash) {
		return s.requestUpstream(ctx, request)
	}
	shared, isNew := s.relay.joinDownload(request.item)
	if isNew {
		defer close(shared.done)
		reply, err := s.requestUpstream(ctx, request)
		if err == nil && reply.getCommand() == wire.CmdBlock {
			shared.block = reply
		}
		return reply, err
	}
	select {
	case <-shared.done:
		if shared.block != nil {
			return shared.block, nil
		}
	case <-time.After(maxDownloadWait):
	}
	return s.requestUpstream(ctx, request)
}

func (s *session) requestUpstream(ctx context.Context, request blockRequest) (frame, error) {
	var encoded bytes.Buffer
	if err := wire.WriteMessage(&encoded, &wire.MsgGetData{InvList: []*wire.InvVect{&request.item}}, wire.ProtocolVersion, request.network); err != nil {
		return nil, err
	}
	if _, err := encoded.WriteTo(s.upstream); err != nil {
		return nil, err
	}
	select {
	case reply := <-s.replies:
		return reply, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
