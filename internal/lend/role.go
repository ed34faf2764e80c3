package lend

import (
	"fmt"
	"strings"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
)

// Role is the identifier of one of the contract's roles.
type Role common.Hash

// The roles of the contract.
var (
	RoleAdmin     = Role{}
	RolePriceFeed = Role(crypto.Keccak256Hash([]byte("PRICE_FEED_ROLE")))
	RoleTreasurer = Role(crypto.Keccak256Hash([]byte("TREASURER_ROLE")))
	RolePauser    = Role(crypto.Keccak256Hash([]byte("PAUSER_ROLE")))
	RoleUpgrader  = Role(crypto.Keccak256Hash([]byte("UPGRADER_ROLE")))
	RoleGuardian  = Role(crypto.Keccak256Hash([]byte("GUARDIAN_ROLE")))
)

// Roles lists every role.
var Roles = []Role{RolePriceFeed, RoleTreasurer, RolePauser, RoleUpgrader, RoleGuardian, RoleAdmin}

// RoleNames lists the names that ParseRole accepts.
const RoleNames = "admin, price-feed, treasurer, pauser, upgrader or guardian"

var nameByRole = map[Role]string{
	RoleAdmin: "admin", RolePriceFeed: "price-feed", RoleTreasurer: "treasurer", RolePauser: "pauser", RoleUpgrader: "upgrader",
	RoleGuardian: "guardian",
}

// ParseRole is the inverse of Role.String.
func ParseRole(text string) (Role, error) {
	for role, name := range nameByRole {
		if strings.EqualFold(name, strings.TrimSpace(text)) {
			return role, nil
		}
	}
	return Role{}, fmt.Errorf("unknown role %q: expected %s", text, RoleNames)
}

func (r Role) String() string {
	if name, exists := nameByRole[r]; exists {
		return name
	}
	return common.Hash(r).Hex()
}
