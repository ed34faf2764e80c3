package signer

import (
	"context"
	"crypto/ecdsa"
	"encoding/binary"
	"fmt"
	"net"
	"net/http"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/crypto"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/lend"
)

// A request cannot choose what is signed, but it costs time, and the signature of an old payment counts against the daily
// limit. So a signer that other hosts can reach serves only its custodians.

const (
	// authorizationHeader holds, in hex: | the custodian's external height, 4 bytes | its signature of hashRequest, 65 bytes |
	authorizationHeader = "Pinchain-Authorization"
	heightBytes         = 4
	// maxRequestAgeBlocks bounds the time for which another signer or an eavesdropper can repeat a request.
	maxRequestAgeBlocks = lend.OverdueBlocks
)

// Credentials authenticate the requests of a custodian.
type Credentials struct {
	Key *ecdsa.PrivateKey
	// ExternalHeight is that of the custodian's scan.
	ExternalHeight bitcoin.Height
}

func hashRequest(encodedHeight, body []byte) []byte {
	return crypto.Keccak256([]byte("Pinchain signer request"), encodedHeight, body)
}

func (c Credentials) buildAuthorization(body []byte) (string, error) {
	encodedHeight := binary.BigEndian.AppendUint32(nil, uint32(c.ExternalHeight))
	signature, err := crypto.Sign(hashRequest(encodedHeight, body), c.Key)
	return hexutil.Encode(append(encodedHeight, signature...)), err
}

// checkAuthorization accepts every request if there are no Custodians.
func (s *Service) checkAuthorization(authorization string, body []byte) error {
	if len(s.Custodians) == 0 {
		return nil
	}
	encoding, err := hexutil.Decode(authorization)
	if err != nil || len(encoding) != heightBytes+crypto.SignatureLength {
		return fmt.Errorf("the header %s is missing or malformed, expected a custodian's signature", authorizationHeader)
	}
	key, err := crypto.SigToPub(hashRequest(encoding[:heightBytes], body), encoding[heightBytes:])
	if err != nil {
		return fmt.Errorf("the header %s has an invalid signature: %w", authorizationHeader, err)
	} else if account := crypto.PubkeyToAddress(*key); !slices.Contains(s.Custodians, account) {
		return fmt.Errorf("account %s is not among the signer's --custodian accounts", account)
	}
	if height, tipHeight := uint64(binary.BigEndian.Uint32(encoding)), uint64(s.publishedStatus.Load().externalHeight); height+maxRequestAgeBlocks < tipHeight {
		return fmt.Errorf("the request is from external height %d, expected at least %d", height, tipHeight-maxRequestAgeBlocks)
	}
	return nil
}

// checkListenAddress refuses a port that other hosts can reach without authentication.
func checkListenAddress(address net.Addr, custodians []common.Address) error {
	if tcp, isTCP := address.(*net.TCPAddr); len(custodians) == 0 && (!isTCP || !tcp.IP.IsLoopback()) {
		return fmt.Errorf("--listen is %s, which is no loopback address: name the account of each custodian with --custodian", address)
	}
	return nil
}

// anonymousConnections holds the connections that have sent no authorized request. At the limit a new one replaces
// the oldest, so that idle clients cannot keep a custodian from connecting.
type anonymousConnections struct {
	connections *lru.Cache[net.Conn, struct{}]
	limit       int
}

type connectionKey struct{}

// limitAnonymousConnections returns the function with which a handler of server exempts the connection of its request.
func limitAnonymousConnections(server *http.Server, limit int) (exemptConnection func(*http.Request)) {
	a := anonymousConnections{lru.NewCache[net.Conn, struct{}](limit + 1), limit}
	server.ConnContext, server.ConnState = a.addConnection, a.removeClosedConnection
	return func(request *http.Request) {
		connection, _ := request.Context().Value(connectionKey{}).(net.Conn)
		a.connections.Remove(connection)
	}
}

func (a anonymousConnections) addConnection(ctx context.Context, added net.Conn) context.Context {
	if a.connections.Add(added, struct{}{}); a.connections.Len() > a.limit {
		if open := a.connections.Keys(); len(open) > a.limit {
			a.connections.Remove(open[0])
			_ = open[0].Close()
		}
	}
	return context.WithValue(ctx, connectionKey{}, added)
}

func (a anonymousConnections) removeClosedConnection(connection net.Conn, state http.ConnState) {
	if state == http.StateClosed {
		a.connections.Remove(connection)
	}
}
