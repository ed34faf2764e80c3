package portal

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// A filter exists only at the node that installed it. The id that a user gets is the node's id, filterIDMarker and the node's
// index in hex. So it is still a hex quantity, and the portal stores nothing for a filter.
const (
	filterIDMarker = "f117e4d00c5a"
	// maxFilterOutage is the time without an answer after which a node's filters count as lost.
	maxFilterOutage = time.Minute
	// codeFilterNotFound is the code on which viem installs a new filter.
	codeFilterNotFound = -32000
)

// The values of nodeRequest.route beside the indexes of the nodes.
const (
	routeAnyNode = -1
	// routeNewFilter is routeAnyNode for calls whose results are ids of filters.
	routeNewFilter = -2
)

// routeCall returns the route of call, and the call that the node must get.
func routeCall(call rpcCall, nodeCount int) (int, rpcCall) {
	switch call.Method {
	case "eth_newFilter", "eth_newBlockFilter":
		return routeNewFilter, call
	case "eth_getFilterChanges", "eth_getFilterLogs", "eth_uninstallFilter":
		var id string
		_ = json.Unmarshal(call.Parameters[0], &id) // Another type has no marker.
		nodeID, indexText, _ := strings.Cut(id, filterIDMarker)
		if nodeIndex, err := strconv.ParseUint(indexText, 16, 31); err == nil && int(nodeIndex) < nodeCount {
			call.Parameters[0] = encodeJSON(nodeID)
			call.text = encodeJSON(call)
			return int(nodeIndex), call
		}
	}
	return routeAnyNode, call
}

// splitByRoute returns a segment for each run of consecutive calls with the same route, and at least one.
func splitByRoute(request nodeRequest, nodeCount int) (segments []nodeRequest) {
	for _, call := range request.calls {
		route, routed := routeCall(call, nodeCount)
		if len(segments) == 0 || segments[len(segments)-1].route != route {
			segment := request
			segment.route, segment.calls = route, nil
			segments = append(segments, segment)
		}
		last := &segments[len(segments)-1]
		last.calls = append(last.calls, routed)
	}
	if len(segments) == 0 || len(segments) == 1 && segments[0].route == routeAnyNode {
		return []nodeRequest{request}
	}
	for index, segment := range segments {
		var texts []json.RawMessage
		for _, call := range segment.calls {
			texts = append(texts, call.text)
		}
		segments[index].body = texts[0]
		if request.isBatch {
			segments[index].body = encodeJSON(texts)
		}
	}
	return segments
}

// isFilterPoll reports whether call must not be repeated, because only its first reply has those changes.
func isFilterPoll(call rpcCall) bool { return call.Method == "eth_getFilterChanges" }

// markFilterIDs returns the reply of installed, with the index of its node in each result.
func markFilterIDs(request nodeRequest, installed *attempt) io.Reader {
	if len(installed.responses) == 0 {
		return installed.reply
	}
	for index, response := range installed.responses {
		var id string
		if json.Unmarshal(response.Result, &id) == nil && id != "" {
			installed.responses[index].Result = encodeJSON(fmt.Sprintf("%s%s%x", id, filterIDMarker, installed.nodeIndex))
		}
	}
	return request.encodeReply(installed.responses)
}

// explainFilterFailure returns the reply or the error for a request whose only node gave no answer. A client abandons a filter
// that is not found, so that reply needs a node that has stopped, and thereby lost its filters, or a long outage.
func (p *rpcProxy) explainFilterFailure(request nodeRequest, failed *attempt) (io.Reader, error) {
	if request.route >= 0 && (errors.Is(failed.err, syscall.ECONNREFUSED) || p.nodes[failed.nodeIndex].hasLostFilters()) {
		return request.encodeReply(request.buildErrorResponses(codeFilterNotFound, errors.New("filter not found"))), nil
	}
	return nil, errors.New("the node with the filter does not answer, so the changes of this poll may be lost")
}
