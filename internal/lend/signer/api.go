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
)

const (
	signPath = "/v1/sign"
	// requestTimeout covers one node that does not answer, and a run of an external key store.
	requestTimeout = 20 * time.Second
	// maxBodyBytes bounds a request, a reply and the text of a refusal.
	maxBodyBytes = 2048
)

// Request is the JSON body of POST /v1/sign. Anyone may send one, because it cannot choose what is signed.
type Request struct {
	// Announcement is the hash of a local transaction that called the contract's announcePayments.
	Announcement common.Hash `json:"announcement"`
	// Index is that of a payout.
	Index uint64 `json:"index"`
}

// reply is the JSON body of a success. A refusal is a text, with status 400 for an invalid request, 410 for ErrUnprovable, and otherwise 503.
type reply struct {
	PublicKey hexutil.Bytes `json:"public_key"`
	Signature hexutil.Bytes `json:"signature"`
}

// NewServer serves the requests to sign, /healthz and /metrics.
func (s *Service) NewServer() *http.Server {
	pages := service.NewMonitoringPages(metricPrefix, s.getReport)
	pages.HandleFunc("POST "+signPath, s.serveRequest)
	return &http.Server{Handler: pages, ReadTimeout: 2 * requestTimeout, WriteTimeout: 2 * requestTimeout}
}

func (s *Service) serveRequest(writer http.ResponseWriter, httpRequest *http.Request) {
	var request Request
	decoder := json.NewDecoder(http.MaxBytesReader(writer, httpRequest.Body, maxBodyBytes))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&request); err != nil {
		http.Error(writer, fmt.Sprintf(`expected {"announcement": HASH, "index": NUMBER}: %v`, err), http.StatusBadRequest)
		return
	}
	ctx, cancel := context.WithTimeout(httpRequest.Context(), requestTimeout)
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
func RequestSignature(ctx context.Context, url string, request Request) (*btcec.PublicKey, []byte, error) {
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
	// A signer must not send the custodian to another host.
	httpClient := http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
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
