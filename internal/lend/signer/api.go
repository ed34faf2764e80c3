package signer

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/btcsuite/btcd/btcec/v2"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/pinchain/pinchain/internal/lend/service"
	"github.com/pinchain/pinchain/internal/platform/httptransport"
)

const (
	signPath = "/v1/sign"
	// requestTimeout covers one node that does not answer, and a run of an external key store.
	requestTimeout = 20 * time.Second
	// maxBodyBytes bounds a request, a reply and the text of a refusal.
	maxBodyBytes = 2048
	// maxAnonymousConnections bounds the connections that have sent no authorized request.
	maxAnonymousConnections = 256
)

// httpClient follows no redirect, because a signer must not send the custodian to another host.
var httpClient = httptransport.NewClient(httptransport.New())

// Request is the JSON body of POST /v1/sign.
type Request struct {
	// Announcement is the hash of a local transaction that called the contract's announcePayments.
	Announcement common.Hash `json:"announcement"`
	// Index is that of a payout.
	Index uint64 `json:"index"`
}

// reply is the JSON body of a success. A refusal is a text, with status 400 for an invalid request, 403 for an unauthorized one,
// 410 for ErrUnprovable, and otherwise 503.
type reply struct {
	PublicKey hexutil.Bytes `json:"public_key"`
	Signature hexutil.Bytes `json:"signature"`
}

// NewServer serves the requests to sign, /healthz and /metrics.
func (s *Service) NewServer() *http.Server {
	pages := service.NewMonitoringPages(metricPrefix, s.getReport)
	server := &http.Server{Handler: pages, ReadTimeout: 2 * requestTimeout, WriteTimeout: 2 * requestTimeout}
	exemptConnection := limitAnonymousConnections(server, maxAnonymousConnections)
	pages.HandleFunc("POST "+signPath, func(writer http.ResponseWriter, httpRequest *http.Request) {
		body, err := io.ReadAll(http.MaxBytesReader(writer, httpRequest.Body, maxBodyBytes))
		if err != nil {
			http.Error(writer, fmt.Sprintf("expected a body of at most %d bytes: %v", maxBodyBytes, err), http.StatusBadRequest)
		} else if err := s.checkAuthorization(httpRequest.Header.Get(authorizationHeader), body); err != nil {
			s.refusalCount.Add(1)
			http.Error(writer, err.Error(), http.StatusForbidden)
		} else {
			exemptConnection(httpRequest)
			s.serveRequest(httpRequest.Context(), writer, body)
		}
	})
	return server
}

func (s *Service) serveRequest(ctx context.Context, writer http.ResponseWriter, body []byte) {
	var request Request
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&request); err != nil {
		http.Error(writer, fmt.Sprintf(`expected {"announcement": HASH, "index": NUMBER}: %v`, err), http.StatusBadRequest)
		return
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	switch signature, err := s.SignPayment(ctx, request); {
	case err == nil:
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(reply{s.Key.PublicKey.SerializeCompressed(), signature})
	case errors.Is(err, errNotAnnounced):
		http.Error(writer, service.FormatError(err), http.StatusBadRequest)
	case errors.Is(err, ErrUnprovable):
		http.Error(writer, service.FormatError(err), http.StatusGone)
	default:
		http.Error(writer, service.FormatError(err), http.StatusServiceUnavailable)
	}
}

// RequestSignature asks the signer at url. The caller must verify the result.
func RequestSignature(ctx context.Context, url string, request Request, credentials Credentials) (*btcec.PublicKey, []byte, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	body, err := json.Marshal(request)
	if err != nil {
		return nil, nil, err
	}
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, url+signPath, bytes.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	authorization, err := credentials.buildAuthorization(body)
	if err != nil {
		return nil, nil, err
	}
	httpRequest.Header.Set(authorizationHeader, authorization)
	httpRequest.Header["Idempotency-Key"] = nil // net/http then repeats the request if the signer has closed an idle connection.
	response, err := httpClient.Do(httpRequest)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(io.LimitReader(response.Body, maxBodyBytes)); err != nil {
		return nil, nil, err
	}
	switch response.StatusCode {
	case http.StatusOK:
	case http.StatusGone:
		return nil, nil, fmt.Errorf("%w: %q", ErrUnprovable, bytes.TrimSpace(body))
	default:
		return nil, nil, fmt.Errorf("HTTP status %d: %q", response.StatusCode, bytes.TrimSpace(body))
	}
	var decoded reply
	if err := json.Unmarshal(body, &decoded); err != nil {
		return nil, nil, fmt.Errorf("invalid reply: %w", err)
	}
	key, err := btcec.ParsePubKey(decoded.PublicKey)
	return key, decoded.Signature, err
}
