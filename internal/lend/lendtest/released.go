package lendtest

import (
	"context"
	"crypto/ecdsa"
	_ "embed" // for releasedCode
	"strings"

	"github.com/pinchain/pinchain/internal/lend"
)

// releasedCode is the creation code of DolmenLend at commit 560876c.
//
//go:embed testdata/DolmenLend-0.1.0.hex
var releasedCode string

// version2Code is the creation code of DolmenLend at commit 171c36d.
//
//go:embed testdata/DolmenLend-version-2.hex
var version2Code string

// Deployer is the type of lend.Deploy.
type Deployer func(context.Context, lend.Node, *ecdsa.PrivateKey, lend.Parameters) (lend.Deployment, error)

// DeployerByVersion has a Deployer for each version of the contract that a chain can hold.
var DeployerByVersion = map[string]Deployer{"version 1": DeployReleased, "version 2": DeployVersion2, "version 3": lend.Deploy}

// DeployVersion2 is lend.Deploy with the released contract of version 2.
func DeployVersion2(ctx context.Context, node lend.Node, operatorKey *ecdsa.PrivateKey, parameters lend.Parameters) (lend.Deployment, error) {
	parameters.Code = strings.TrimSpace(version2Code)
	return lend.Deploy(ctx, node, operatorKey, parameters)
}

// DeployReleased is lend.Deploy with the contract of release 0.1.0.
func DeployReleased(ctx context.Context, node lend.Node, operatorKey *ecdsa.PrivateKey, parameters lend.Parameters) (lend.Deployment, error) {
	parameters.Code = strings.TrimSpace(releasedCode)
	return lend.Deploy(ctx, node, operatorKey, parameters)
}
