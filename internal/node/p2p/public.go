package p2p

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/platform/errkind"
)

const (
	// publicUploadBytesPerSecond bounds all replies above maxUnmeteredReplyBytes, which anyone can request.
	publicUploadBytesPerSecond = 2 << 20
	maxUnmeteredReplyBytes     = 8 << 10
	// publicRequestTimeout covers the three round trips of a request, each of up to 2 s.
	publicRequestTimeout = 6 * time.Second
)

// ErrUnanswered means that an address accepted the connection of a public request, and held it until the timeout.
var ErrUnanswered = errors.New("the connection was accepted, but no reply arrived in time")

// PublicService answers one request on each connection of any node with the same genesis, whatever its key and
// epoch. Such a connection stays within the rate, count and time limits of handshakes.
type PublicService struct {
	GetMaxRequestBytes func() int
	// Serve runs concurrently. An error closes the connection.
	Serve func(request []byte) ([]byte, error)

	upload *rate.Limiter
}

// OpenPublicService must precede Run.
func (m *Mesh) OpenPublicService(service PublicService) {
	service.upload = rate.NewLimiter(publicUploadBytesPerSecond, publicUploadBytesPerSecond)
	m.publicService = &service
}

func (m *Mesh) servePublicRequest(ctx context.Context, connection *tls.Conn) error {
	defer context.AfterFunc(ctx, func() { _ = connection.NetConn().Close() })()
	if m.publicService == nil {
		return nil
	}
	request, err := readPublicFrame(connection, m.publicService.GetMaxRequestBytes())
	if err != nil {
		return err
	}
	reply, err := m.publicService.Serve(request)
	if err != nil {
		return err
	}
	if len(reply) > maxUnmeteredReplyBytes && !m.publicService.upload.AllowN(time.Now(), len(reply)) {
		return errkind.Unavailablef("a reply of %d bytes exceeds the upload limit of %d bytes a second", len(reply), publicUploadBytesPerSecond)
	}
	return writePublicFrame(connection, reply)
}

// RequestPublic returns the reply of the PublicService at address, whose identity it does not check. Every error
// wraps errkind.ErrUnavailable.
func (m *Mesh) RequestPublic(ctx context.Context, address string, request []byte, maxReplyBytes int) (reply []byte, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, publicRequestTimeout, ErrUnanswered)
	defer cancel()
	connection, err := m.dialPublic(ctx, address)
	if err != nil {
		return nil, errkind.Unavailablef("%s", err.Error())
	}
	if err = writePublicFrame(connection, request); err == nil {
		reply, err = readPublicFrame(connection, maxReplyBytes)
	}
	if err != nil && errors.Is(context.Cause(ctx), ErrUnanswered) {
		return nil, errkind.Unavailablef("no node of this network answers at %s: %w", address, ErrUnanswered)
	}
	if err != nil {
		return nil, errkind.Unavailablef("no node of this network answers at %s: %s", address, truncateError(err))
	}
	return reply, nil
}

// dialPublic returns a connection that closes when ctx ends.
func (m *Mesh) dialPublic(ctx context.Context, address string) (*tls.Conn, error) {
	socket, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	return tls.Client(socket, m.authenticator.newTLSConfig([]string{m.authenticator.publicProtocolName}, nil)), nil
}

// HasOpenPublicRequest reports whether a client of the PublicService has started its handshake, and has no reply yet.
func (m *Mesh) HasOpenPublicRequest() bool { return m.openPublicCount.Load() > 0 }

// trackPublicRequest returns a copy of config for one connection, which counts for HasOpenPublicRequest until ctx ends.
func (m *Mesh) trackPublicRequest(ctx context.Context, config *tls.Config) *tls.Config {
	config = config.Clone()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if slices.Contains(hello.SupportedProtos, m.authenticator.publicProtocolName) {
			m.openPublicCount.Add(1)
			context.AfterFunc(ctx, func() { m.openPublicCount.Add(-1) })
		}
		return nil, nil
	}
	return config
}

func readPublicFrame(reader io.Reader, maxBytes int) ([]byte, error) {
	header, err := readFrameHeader(reader)
	if err != nil {
		return nil, err
	}
	return header.readBody(reader, maxBytes)
}

func writePublicFrame(stream io.Writer, body []byte) error {
	writer := bufio.NewWriter(stream)
	if err := writeFrame(writer, newFrame(frameMessage, 0, 0, body)); err != nil {
		return err
	}
	return writer.Flush()
}
