// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {DolmenLend} from "./DolmenLend.sol";
import {LendDeposits} from "./LendDeposits.sol";
import {DepositClaim, Seizure} from "./LendTypes.sol";

/// @notice Runs many claims or liquidations of one sender in a transaction. A refused item does not stop the others.
abstract contract LendBatches {
    /// @param revertData The error of the single call.
    event BatchItemRefused(uint256 index, bytes revertData);

    /// @notice `claimDeposit` for each of `claims`.
    function claimDeposits(DepositClaim[] calldata claims) external {
        for (uint256 index; index < claims.length; ++index) {
            DepositClaim calldata claim = claims[index];
            _runItem(index, abi.encodeCall(LendDeposits.claimDeposit, (claim.account, claim.keyVersion, claim.txid, claim.vout)));
        }
    }

    /// @notice `liquidate` for each of `seizures`.
    function liquidateDeposits(Seizure[] calldata seizures, bytes calldata payeeScript) external {
        for (uint256 index; index < seizures.length; ++index) {
            Seizure calldata seizure = seizures[index];
            _runItem(index, abi.encodeCall(DolmenLend.liquidate, (seizure.outputId, seizure.maxRepayment, payeeScript)));
        }
    }

    function _runItem(uint256 index, bytes memory input) private {
        // solhint-disable-next-line avoid-low-level-calls
        (bool succeeded, bytes memory output) = address(this).delegatecall(input);
        if (succeeded) return;
        // Only a lack of gas fails without data. It fails the batch, or a gas estimate would cover too few items.
        // solhint-disable-next-line reason-string, gas-custom-errors
        require(output.length != 0);
        emit BatchItemRefused(index, output);
    }
}
