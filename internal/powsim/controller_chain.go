package powsim

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/btcsuite/btcd/chainhash/v2"

	"github.com/pinchain/pinchain/internal/bitcoin"
	"github.com/pinchain/pinchain/internal/platform/concurrency"
	"github.com/pinchain/pinchain/internal/platform/errkind"
	"github.com/pinchain/pinchain/internal/powsim/ledger"
)

const (
	convergencePollInterval = 5 * time.Millisecond
	maxBlocksPerRequest     = 1_000_000
	// extensionIndexingDelay lets the observers follow an extension before a reorg removes it.
	extensionIndexingDelay = time.Second
)

// ReorgRequest describes an injected reorg.
type ReorgRequest struct {
	// Depth is the number of blocks to remove from the tip.
	Depth int `json:"depth"`
	// ReplacementLength is the length of the new branch. 0 selects the shortest branch that is
	// higher and has more work: Depth+1 on bitcoin.Regtest. A length up to Depth needs
	// bitcoin.Retarget.
	ReplacementLength int `json:"replacement_length"`
	// DropOrphaned selects the submitted transactions of the removed blocks to discard; they can be
	// submitted again. The new branch includes the others, from its first block on.
	DropOrphaned ledger.Class `json:"drop_orphaned"`
	// RemovedHeight, unless 0, makes Controller.Reorg raise Depth until the block at that height is removed.
	RemovedHeight bitcoin.Height `json:"-"`
}

// ReorgResult describes a completed reorg. OldTip.Height - ForkPoint.Height is the requested depth.
type ReorgResult struct {
	OldTip    bitcoin.BlockRef `json:"old_tip"`
	NewTip    bitcoin.BlockRef `json:"new_tip"`
	ForkPoint bitcoin.BlockRef `json:"fork_point"`
}

// Mine is MineInGroup for group 0, which is the whole network unless it is split.
func (c *Controller) Mine(ctx context.Context, count int) (bitcoin.BlockRef, error) {
	return c.MineInGroup(ctx, 0, count)
}

// MineInGroup adds count blocks to the chain of one group of a split, and returns the new tip once
// all nodes of the group hold it.
func (c *Controller) MineInGroup(ctx context.Context, group, count int) (tip bitcoin.BlockRef, err error) {
	err = c.runExclusive(ctx, func(groupCount int) error {
		if err := cmp.Or(checkRange("block count", count, 1, maxBlocksPerRequest), checkRange("group", group, 0, groupCount-1)); err != nil {
			return err
		}
		nodes := c.listGroupNodes(group, groupCount)
		if _, err := waitForEqualWork(ctx, nodes); err != nil {
			return err
		}
		for range count {
			if _, err := mineEndpoint.call(ctx, nodes[0], ReorgRequest{}); err != nil {
				return err
			}
		}
		tip, err = convergeTips(ctx, nodes)
		return err
	})
	return tip, err
}

// Reorg replaces exactly request.Depth blocks, and returns once all nodes hold the new branch.
// If the nodes are on both sides of a natural fork, it first mines one block to decide the fork. If the
// replacement needs a retarget at another position, it first extends the chain.
func (c *Controller) Reorg(ctx context.Context, request ReorgRequest) (result ReorgResult, err error) {
	err = c.runOnCommonTip(ctx, func(tip bitcoin.BlockRef) error {
		if request.RemovedHeight > 0 {
			request.Depth = max(request.Depth, int(tip.Height)-int(request.RemovedHeight)+1)
		}
		if err := cmp.Or(
			checkRange("depth", request.Depth, 1, int(tip.Height)),
			checkRange("replacement length", request.ReplacementLength, 0, maxBlocksPerRequest),
		); err != nil {
			return err
		}
		if err := c.prepareReorg(ctx, request); err != nil {
			return err
		}
		result, err = replaceBranch(ctx, c.nodes, request)
		return err
	})
	return result, err
}

func (c *Controller) prepareReorg(ctx context.Context, request ReorgRequest) error {
	blockCount, err := prepareEndpoint.call(ctx, c.nodes[0], request)
	if err != nil || blockCount == 0 {
		return err
	}
	reports, err := waitForEqualWork(ctx, c.nodes)
	if err == nil {
		concurrency.Sleep(ctx, reports[0].Settings.DeliveryDelay+extensionIndexingDelay)
	}
	return err
}

// RestoreBranch extends the orphaned block tipHash until its branch has the most work, and returns
// once all nodes hold that branch.
func (c *Controller) RestoreBranch(ctx context.Context, tipHash chainhash.Hash) (result ReorgResult, err error) {
	err = c.runOnCommonTip(ctx, func(bitcoin.BlockRef) error {
		if result, err = restoreEndpoint.call(ctx, c.nodes[0], tipHash); err == nil {
			_, err = waitForEqualWork(ctx, c.nodes)
		}
		return err
	})
	return result, err
}

// Split partitions the network until Heal, and returns the tip of each group. groups lists
// observer names. Node i mines for group i mod len(groups), and unnamed observers are in group 0.
//
// Group 0 keeps the current chain. Every other group gets a reorg of forkDepth blocks onto a branch
// of its own, or one new block if forkDepth is 0.
func (c *Controller) Split(ctx context.Context, groups [][]string, forkDepth int) (tips []bitcoin.BlockRef, err error) {
	err = c.runOnCommonTip(ctx, func(tip bitcoin.BlockRef) error {
		if err := checkRange("fork depth", forkDepth, 0, int(tip.Height)); err != nil {
			return err
		}
		if _, err := callAll(ctx, c.nodes, splitEndpoint, groups); err != nil {
			return err
		}
		tips = append(tips, tip)
		for group := 1; group < len(groups); group++ {
			result, err := replaceBranch(ctx, c.listGroupNodes(group, len(groups)), ReorgRequest{Depth: forkDepth})
			if err != nil {
				return err
			}
			tips = append(tips, result.NewTip)
		}
		return nil
	})
	return tips, err
}

// Heal ends a split, if there is one, and returns the tip once all nodes hold it. The branch with
// the most work wins. If the branches are equal, Heal mines one block to decide.
func (c *Controller) Heal(ctx context.Context) (tip bitcoin.BlockRef, err error) {
	err = c.runExclusive(ctx, func(int) error {
		tip, err = c.endSplit(ctx)
		return err
	})
	return tip, err
}

// HealWithWinner is Heal, after extending the branch of group winner until it has the most work.
func (c *Controller) HealWithWinner(ctx context.Context, winner int) (tip bitcoin.BlockRef, err error) {
	err = c.runExclusive(ctx, func(groupCount int) error {
		if err := checkRange("winner", winner, 0, groupCount-1); err != nil {
			return err
		}
		reports, err := callAll(ctx, c.nodes, statusEndpoint, empty{})
		if err != nil {
			return err
		}
		work := reports[winner].Tip.Work
		for index, report := range reports {
			for index%groupCount != winner && work.Cmp(report.Tip.Work) <= 0 {
				result, err := mineEndpoint.call(ctx, c.nodes[winner], ReorgRequest{})
				if err != nil {
					return err
				}
				work = result.NewTip.Work
			}
		}
		tip, err = c.endSplit(ctx)
		return err
	})
	return tip, err
}

func (c *Controller) endSplit(ctx context.Context) (bitcoin.BlockRef, error) {
	if _, err := callAll(ctx, c.nodes, healEndpoint, empty{}); err != nil {
		return bitcoin.BlockRef{}, err
	}
	return convergeTips(ctx, c.nodes)
}

// runExclusive runs operation while no node mines by itself and no other controller changes the
// chain. All controllers lock the nodes in index order. groupCount is 1 unless the network is split.
func (c *Controller) runExclusive(ctx context.Context, operation func(groupCount int) error) error {
	for _, node := range c.nodes {
		lock, err := node.postRequest(ctx, lockPath, empty{})
		if err != nil {
			return err
		}
		defer lock.Close()
	}
	reports, err := callAll(ctx, c.nodes, statusEndpoint, empty{})
	if err != nil {
		return err
	}
	groupCount := 1
	for _, report := range reports { // An interrupted Split or Heal leaves only some nodes split.
		groupCount = max(groupCount, len(report.SplitGroups))
	}
	return operation(groupCount)
}

// runOnCommonTip is runExclusive for an operation that needs all nodes on one tip.
func (c *Controller) runOnCommonTip(ctx context.Context, operation func(tip bitcoin.BlockRef) error) error {
	return c.runExclusive(ctx, func(groupCount int) error {
		if groupCount > 1 {
			return errkind.Invalidf("the network is split into %d groups: heal it first", groupCount)
		}
		tip, err := convergeTips(ctx, c.nodes)
		if err != nil {
			return err
		}
		return operation(tip)
	})
}

func (c *Controller) listGroupNodes(group, groupCount int) []nodeClient {
	var nodes []nodeClient
	for index := group; index < len(c.nodes); index += groupCount {
		nodes = append(nodes, c.nodes[index])
	}
	return nodes
}

func replaceBranch(ctx context.Context, nodes []nodeClient, request ReorgRequest) (ReorgResult, error) {
	result, err := mineEndpoint.call(ctx, nodes[0], request)
	if err == nil {
		_, err = waitForEqualWork(ctx, nodes)
	}
	return result, err
}

// convergeTips returns the common tip of nodes. It mines a block if their tips are tied.
func convergeTips(ctx context.Context, nodes []nodeClient) (bitcoin.BlockRef, error) {
	reports, err := waitForEqualWork(ctx, nodes)
	if err != nil {
		return bitcoin.BlockRef{}, err
	}
	if !slices.ContainsFunc(reports, func(report nodeReport) bool { return report.Tip.Hash != reports[0].Tip.Hash }) {
		return reports[0].Tip, nil
	}
	result, err := replaceBranch(ctx, nodes, ReorgRequest{})
	return result.NewTip, err
}

// waitForEqualWork waits until none of nodes has a better chain to download from another.
func waitForEqualWork(ctx context.Context, nodes []nodeClient) ([]nodeReport, error) {
	for {
		reports, err := callAll(ctx, nodes, statusEndpoint, empty{})
		if err != nil || !slices.ContainsFunc(reports, func(report nodeReport) bool { return report.Tip.Work.Cmp(reports[0].Tip.Work) != 0 }) {
			return reports, err
		}
		time.Sleep(convergencePollInterval) // callAll fails once ctx has ended.
	}
}
