package bench

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strconv"
	"time"

	"github.com/pinchain/pinchain/internal/testtools/bench/hosts"
)

// The resources that a role serves under its run ID. All are read-only, and gob but for the record and the public files.
const (
	// statusResource is a roleStatus.
	statusResource = "status"
	// feedResource is the coordinator's load.Feed, after the number of blocks in the next path segment.
	feedResource = "feed/"
	// measurementResource is a report.Measurement. It and the record exist from stateFinished on.
	measurementResource = "measurement"
	recordResource      = "record"
	// publicResource is the directory of the files that the operator of a validator writes for a network change.
	publicResource = "public/"
	// heightResource is the coordinator's finalHeight, from stateFinished on.
	heightResource = "height"
	// replayResource is the replaying validator's record.Replay, from stateReplayed on.
	replayResource = "replay"
)

// requestTimeout bounds a request for a status or the feed.
const requestTimeout = 5 * time.Second

// startServer serves the resources of r until the returned server is closed.
func (r *roleHost) startServer() (*http.Server, error) {
	mux := http.NewServeMux()
	handle := func(resource string, minState roleState, serve http.HandlerFunc) {
		mux.HandleFunc("GET /"+r.runID+"/"+resource, func(writer http.ResponseWriter, request *http.Request) {
			if r.state.Load() < minState {
				http.Error(writer, "the run has not finished", http.StatusServiceUnavailable)
				return
			}
			serve(writer, request)
		})
	}
	handleValue := func(resource string, minState roleState, getValue func(*http.Request) any) {
		handle(resource, minState, func(writer http.ResponseWriter, request *http.Request) {
			_ = gob.NewEncoder(writer).Encode(getValue(request)) // It fails only if the client has disconnected.
		})
	}
	handleValue(statusResource, stateStarting, func(*http.Request) any { return roleStatus{r.state.Load(), time.Now()} })
	handleValue(feedResource+"{skip}", stateStarting, func(request *http.Request) any {
		skipCount, _ := strconv.Atoi(request.PathValue("skip"))
		return r.feed.ListBlocks(max(0, skipCount))
	})
	handleValue(measurementResource, stateFinished, func(*http.Request) any { return &r.measurement })
	handleValue(heightResource, stateFinished, func(*http.Request) any { return r.finalHeight })
	handleValue(replayResource, stateReplayed, func(*http.Request) any { return r.replay })
	handle(recordResource, stateFinished, func(writer http.ResponseWriter, request *http.Request) {
		http.ServeFile(writer, request, r.joinPath(recordName))
	})
	handle(publicResource+"{name}", stateStarting, func(writer http.ResponseWriter, request *http.Request) {
		http.ServeFileFS(writer, request, os.DirFS(r.joinPath(publicResource)), request.PathValue("name"))
	})
	listener, err := net.Listen("tcp", r.role.Address.GetListenAddress().String())
	if err != nil {
		return nil, err
	}
	server := &http.Server{Handler: mux, ReadHeaderTimeout: requestTimeout}
	go func() { _ = server.Serve(listener) }() // The other roles report a server that has failed.
	return server, nil
}

func (r *roleHost) formatURL(address hosts.Address, resource string) string {
	return fmt.Sprintf("http://%s/%s/%s", address, r.runID, resource)
}

func (r *roleHost) downloadOperatorFile(ctx context.Context, index int, name string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return downloadFile(ctx, r.formatURL(r.Hosts.Validators[index], publicResource+name), r.joinPath(publicResource+name))
}

func fetchValue[Value any](ctx context.Context, url string, timeout time.Duration) (value Value, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err = fetchURL(ctx, url, func(body io.Reader) error { return gob.NewDecoder(body).Decode(&value) })
	return value, err
}

// fetchURL passes the body of a successful GET to consume.
func fetchURL(ctx context.Context, url string, consume func(io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: %s", url, response.Status)
	}
	return consume(response.Body)
}

func downloadFile(ctx context.Context, url, path string) error {
	return fetchURL(ctx, url, func(body io.Reader) error {
		file, err := os.Create(path)
		if err != nil {
			return err
		}
		_, err = io.Copy(file, body)
		return errors.Join(err, file.Close())
	})
}
