// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {ExternalChain} from "../src/ExternalChain.sol";
import {IExternalChain} from "../src/IExternalChain.sol";
import {MockExternalChain, installMockExternalChain} from "../src/testing/MockExternalChain.sol";

/// @notice The answers of the mock that contain block hashes. mock_test.go compares the others with the precompile's.
contract MockExternalChainTest {
    function testMinedTransactionHasAValidProof(bytes calldata transaction) external {
        if (transaction.length == 64) return;
        MockExternalChain chain = installMockExternalChain();
        ExternalChain.TransactionProof memory proof = chain.mineTransaction(transaction);
        chain.mineBlocks(2);
        (, uint32 confirmations) = ExternalChain.verifyTransaction(transaction, proof);
        assert(confirmations == 3);
    }

    function testReorgIsRecordedAndOrphansAnObservedOutput() external {
        MockExternalChain chain = installMockExternalChain();
        chain.setSpentWindow(2);
        chain.mineBlocks(1);
        bytes32 outputId = chain.addOutput(keccak256("payment"), 0, 1, hex"51");
        ExternalChain.Observation memory observation = ExternalChain.observeOutput(chain.getOutputById(outputId));
        chain.spendOutput(outputId);
        chain.mineBlocks(5);
        assert(ExternalChain.getSpendState(observation) == ExternalChain.SpendState.SPENT);

        chain.reorganizeChain(6);
        assert(ExternalChain.getSpendState(observation) == ExternalChain.SpendState.ORPHANED);
        IExternalChain.Reorg memory reorg = chain.getReorg(0);
        assert(reorg.deep && reorg.forkHeight == 0 && reorg.oldPinHeight == 6 && reorg.newPinHeight == 7);
        assert(chain.isOnPinnedChain(reorg.forkHash) && !chain.isOnPinnedChain(reorg.oldPinHash));
        assert(chain.getPin().blockHash == reorg.newPinHash && chain.getPin().reorgCount == 1);
    }
}
