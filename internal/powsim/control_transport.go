package powsim

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"strings"

	"github.com/pinchain/pinchain/internal/platform/errkind"
)

const (
	// maxControlMessageBytes bounds requests and replies. The largest is a block.
	maxControlMessageBytes = 8 << 20
	controlContentType     = "application/json"
)

// endpoint is the URL path of a control operation: a POST of a Request in JSON, answered by a
// Reply in JSON, or by an error status with a plain-text message. A []byte Reply is sent as it is.
type endpoint[Request, Reply any] string

// empty is a Request or Reply without fields.
type empty struct{}

func checkLoopback(address string) error {
	if parsed, err := netip.ParseAddrPort(address); err != nil || !parsed.Addr().IsLoopback() {
		return errkind.Invalidf("control address is %q, expected a loopback IP address and a port", address)
	}
	return nil
}

// rejectBrowsers refuses every request that a web page can cause. Browsers add Origin to a POST,
// and send JSON to another origin only after a preflight request, which fails here. A page that
// rebinds its DNS name to loopback still sends that name as Host.
func rejectBrowsers(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if checkLoopback(request.Host) != nil || request.Header.Get("Origin") != "" || request.Header.Get("Content-Type") != controlContentType {
			http.Error(writer, "expected a loopback IP address as Host, no Origin, and Content-Type "+controlContentType, http.StatusForbidden)
			return
		}
		next.ServeHTTP(writer, request)
	})
}

func (e endpoint[Request, Reply]) register(mux *http.ServeMux, handle func(context.Context, Request) (Reply, error)) {
	mux.HandleFunc("POST "+string(e), func(writer http.ResponseWriter, httpRequest *http.Request) {
		var request Request
		decoder := json.NewDecoder(httpRequest.Body)
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&request); err != nil {
			http.Error(writer, "request body: "+err.Error(), http.StatusBadRequest)
			return
		}
		switch reply, err := handle(httpRequest.Context(), request); {
		case err == nil:
			_ = writeReply(writer, reply) // It fails only if the client has disconnected.
		case errors.Is(err, errkind.ErrInvalid):
			http.Error(writer, err.Error(), http.StatusBadRequest)
		case errors.Is(err, errkind.ErrUnavailable):
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		default:
			http.Error(writer, err.Error(), http.StatusInternalServerError)
		}
	})
}

func writeReply(writer http.ResponseWriter, reply any) error {
	if raw, isRaw := reply.([]byte); isRaw {
		writer.Header().Set("Content-Type", "application/octet-stream")
		_, err := writer.Write(raw)
		return err
	}
	writer.Header().Set("Content-Type", controlContentType)
	return json.NewEncoder(writer).Encode(reply)
}

// nodeClient reaches the control API of one node.
type nodeClient struct {
	client  *http.Client
	address string
}

func (e endpoint[Request, Reply]) call(ctx context.Context, node nodeClient, request Request) (reply Reply, err error) {
	body, err := node.postRequest(ctx, string(e), request)
	if err != nil {
		return reply, err
	}
	defer body.Close()
	encoded, err := io.ReadAll(io.LimitReader(body, maxControlMessageBytes))
	if raw, isRaw := any(&reply).(*[]byte); isRaw {
		*raw = encoded
	} else if err == nil {
		err = json.Unmarshal(encoded, &reply)
	}
	if err != nil {
		return reply, fmt.Errorf("reply of the simulator node at %s: %w", node.address, err)
	}
	return reply, nil
}

// postRequest returns the body of a successful response. It restores the errkind of an error response.
func (c nodeClient) postRequest(ctx context.Context, path string, request any) (io.ReadCloser, error) {
	if err := checkLoopback(c.address); err != nil {
		return nil, err
	}
	encoded, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+c.address+path, bytes.NewReader(encoded))
	if err != nil {
		return nil, err
	}
	httpRequest.Header.Set("Content-Type", controlContentType)
	response, err := c.client.Do(httpRequest)
	if err != nil {
		return nil, fmt.Errorf("no reply from the simulator node at %s (is it running?): %w", c.address, errors.Unwrap(err))
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(response.Body, maxControlMessageBytes)) // The status alone is an error.
	message := strings.TrimSpace(string(text))
	switch response.StatusCode {
	case http.StatusBadRequest:
		return nil, &remoteError{message, errkind.ErrInvalid}
	case http.StatusServiceUnavailable:
		return nil, &remoteError{message, errkind.ErrUnavailable}
	}
	return nil, fmt.Errorf("the simulator node at %s replied %s: %s", c.address, response.Status, message)
}

type remoteError struct {
	message string
	kind    error
}

func (e *remoteError) Error() string { return e.message }

func (e *remoteError) Unwrap() error { return e.kind }
