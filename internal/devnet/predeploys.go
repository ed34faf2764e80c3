package devnet

import (
	_ "embed"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"github.com/pinchain/pinchain/internal/protocol"
)

// These are the runtime codes that the contracts have on Ethereum, from Preinstalls.sol of the npm package
// @eth-optimism/contracts-bedrock 0.17.3 (MIT License).
var (
	//go:embed predeploys/create2-deployer.hex
	create2DeployerCode string
	//go:embed predeploys/multicall3.hex
	multicall3Code string
)

// listPredeploys returns the contracts that Foundry and viem expect at fixed addresses.
func listPredeploys() []protocol.Account {
	newContract := func(address, code string) protocol.Account {
		return protocol.Account{Address: common.HexToAddress(address), Nonce: 1, Code: common.FromHex(strings.TrimSpace(code))}
	}
	return []protocol.Account{
		newContract("0x4e59b44847b379578588920cA78FbF26c0B4956C", create2DeployerCode),
		newContract("0xcA11bde05977b3631167028862bE2a173976CA11", multicall3Code),
	}
}
