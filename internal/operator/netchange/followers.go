package netchange

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/pinchain/pinchain/internal/protocol"
)

// ErrFollowerUnserved means that a change removes the last validator that serves some follower.
var ErrFollowerUnserved = errors.New("the change would stop a follower")

// maxNamedFollowers bounds the error text, because a departing validator can report any keys.
const maxNamedFollowers = 16

// isFollowerServed reports whether a new validator has identityKey, or lists it in follower.allowed_keys.
func (r Readiness) isFollowerServed(identityKey hexutil.Bytes) bool {
	isSameKey := func(key hexutil.Bytes) bool { return bytes.Equal(key, identityKey) }
	return slices.ContainsFunc(r.change.Validators, func(validator protocol.NamedValidator) bool { return isSameKey(validator.IdentityKey) }) ||
		slices.ContainsFunc(r.validators, func(state validatorState) bool { return slices.ContainsFunc(state.AllowedFollowers, isSameKey) })
}

// checkFollowers returns an error that wraps ErrFollowerUnserved unless the new set serves every follower that is connected to a departing validator.
func (r Readiness) checkFollowers() error {
	if r.waiver.AreFollowersGivenUp {
		return nil
	}
	var unserved []string
	for _, departing := range r.departing {
		for _, key := range departing.ConnectedFollowers {
			if len(unserved) < maxNamedFollowers && !r.isFollowerServed(key) {
				unserved = append(unserved, fmt.Sprintf("%.66s of %s", key, departing.name))
			}
		}
	}
	if len(unserved) == 0 {
		return nil
	}
	return fmt.Errorf("%w: no reachable new validator serves the follower %s; add each key to follower.allowed_keys of one and restart it, or pass --give-up %s",
		ErrFollowerUnserved, strings.Join(unserved, ", "), followersKeyword)
}
