package p2p

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"

	"github.com/pinchain/pinchain/internal/protocol/quorum"
)

// wireVersion names the formats of frames and messages.
const wireVersion = 2

// authenticator maps TLS sessions to validators. A certificate is only a container for an identity
// key, whose possession the handshake proves. The ALPN protocol name carries the wire version, the
// genesis hash, the epoch with its parent payload, and the lane, so both sides' handshake signatures cover them.
// The epoch's number is not enough, because a change after a restore can reuse that of a discarded epoch.
type authenticator struct {
	certificate        tls.Certificate
	indexByKey         map[string]quorum.ValidatorIndex
	guests             guestTable
	protocolNames      [laneCount]string
	publicProtocolName string
}

func newAuthenticator(config Config) (*authenticator, error) {
	template := &x509.Certificate{}
	encoding, err := x509.CreateCertificate(rand.Reader, template, template, config.Identity.Public(), config.Identity)
	if err != nil {
		return nil, fmt.Errorf("create TLS certificate: %w", err)
	}
	a := &authenticator{
		certificate: tls.Certificate{Certificate: [][]byte{encoding}, PrivateKey: config.Identity},
		indexByKey:  make(map[string]quorum.ValidatorIndex),
	}
	a.guests.firstIndex = GetFollowerSelf(config.Network) + quorum.ValidatorIndex(len(config.FollowerKeys))
	a.publicProtocolName = fmt.Sprintf("pinchain/%d/%x", wireVersion, config.Network.GenesisHash)
	for position, key := range config.FollowerKeys {
		a.indexByKey[string(key)] = GetFollowerSelf(config.Network) + quorum.ValidatorIndex(position)
	}
	for index, validator := range config.Network.Validators {
		a.indexByKey[string(validator.IdentityKey)] = quorum.ValidatorIndex(index)
	}
	for lane := range laneCount {
		a.protocolNames[lane] = fmt.Sprintf("%s/%d/%x/%s", a.publicProtocolName, config.Network.Epoch(), config.Network.GetParentPayload().Hash, lane)
	}
	return a, nil
}

// newTLSConfig returns a client or server configuration that offers protocolNames and completes
// the handshake only with a validator that satisfies isExpected, or for the public service.
func (a *authenticator) newTLSConfig(protocolNames []string, isExpected func(quorum.ValidatorIndex) bool) *tls.Config {
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{a.certificate},
		NextProtos:                  protocolNames,
		ClientAuth:                  tls.RequireAnyClientCert,
		InsecureSkipVerify:          true, // VerifyConnection pins the key; there is no certificate authority.
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		// Links carry only public data, so a post-quantum key exchange would add cost and protect nothing.
		CurvePreferences: []tls.CurveID{tls.X25519},
		VerifyConnection: func(state tls.ConnectionState) error {
			if state.NegotiatedProtocol == a.publicProtocolName {
				return nil
			}
			index, _, err := a.identifyPeer(state)
			if err == nil && !isExpected(index) {
				return fmt.Errorf("unexpected identity key of validator %d", index)
			}
			return err
		},
	}
}

func (a *authenticator) findPeer(state tls.ConnectionState) (index quorum.ValidatorIndex, isKnown bool) {
	key, _ := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
	return a.findIndex(key)
}

func (a *authenticator) findIndex(key []byte) (index quorum.ValidatorIndex, isKnown bool) {
	if index, isKnown = a.indexByKey[string(key)]; isKnown {
		return index, true
	}
	return a.guests.findIndex(string(key))
}

func (a *authenticator) identifyPeer(state tls.ConnectionState) (quorum.ValidatorIndex, lane, error) {
	laneIndex := slices.Index(a.protocolNames[:], state.NegotiatedProtocol)
	if laneIndex < 0 {
		return 0, 0, errors.New("the peer has another genesis hash, epoch or wire version")
	}
	index, isKnown := a.findPeer(state)
	if !isKnown {
		return 0, 0, errors.New("the peer's key is not the identity_key of a validator, nor that of an admitted follower")
	}
	return index, lane(laneIndex), nil
}
