package p2p

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"net"
	"time"

	"golang.org/x/time/rate"

	"github.com/pinchain/pinchain/internal/platform/errkind"
)

const (
	// publicUploadBytesPerSecond bounds all replies above maxUnmeteredReplyBytes, which anyone can request.
	publicUploadBytesPerSecond = 2 << 20
	maxUnmeteredReplyBytes     = 8 << 10
)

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
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, errkind.Unavailablef("%s", err.Error())
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	connection := tls.Client(socket, m.authenticator.newTLSConfig([]string{m.authenticator.publicProtocolName}, nil))
	if err = writePublicFrame(connection, request); err == nil {
		reply, err = readPublicFrame(connection, maxReplyBytes)
	}
	if err != nil {
		return nil, errkind.Unavailablef("no node of this network answers at %s: %s", address, truncateError(err))
	}
	return reply, nil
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
