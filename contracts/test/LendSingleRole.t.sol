// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {DepositView, MAX_POSITION_DEPOSITS, MIN_CONFIRMATIONS, PayoutStatus, SATOSHIS_PER_COIN} from "../src/lend/LendTypes.sol";
import {LendVault} from "../src/lend/LendVault.sol";
import {CHEATCODES} from "../src/testing/Cheatcodes.sol";
import {LendEnvironment, selectAccount} from "./LendEnvironment.sol";

/// @notice What one account can do at once to a deployment with a loan, two key versions, a price quorum and a timelock.
contract LendSingleRoleTest is LendEnvironment {
    bytes private constant PAYEE_SCRIPT = hex"0014751e76e8199196d454941c45d1b3a323f1433bd6";
    bytes private constant NEXT_KEY = hex"02c6047f9441ed7d6d3045406e95c07cd85c778e4b8cef3ca7abac09b95c709ee5";
    address private constant FEEDER = address(0xF000);
    uint32 private constant DELAY = 2 days;
    uint256 private constant PRICE = 50_000e6;

    address private _borrower = selectAccount(0);
    bytes32 private _outputId;
    LendVault private _vault;

    function setUp() external {
        token.mint(address(lend), 100_000e6);
        _requireSuccess(OPERATOR, abi.encodeCall(administration.setPrice, (PRICE)));
        payDepositAddress(0, SATOSHIS_PER_COIN - MIN_DEPOSIT_VALUE, 6);
        _outputId = _payments[0].outputId;
        lend.claimDeposit(_borrower, 0, _payments[0].txid, 0);
        _requireSuccess(_borrower, abi.encodeCall(lend.borrow, (10_000e6)));
        _vault = LendVault(CHEATCODES.deployCode("LendVault.sol", abi.encode(lend, token, selectAccount(1))));
        _requireSuccess(OPERATOR, abi.encodeCall(treasury.openVault, (address(_vault))));
        treasury.countDebts(1);
        _requireSuccess(OPERATOR, abi.encodeCall(administration.addCustodianKey, (NEXT_KEY)));
        _requireSuccess(OPERATOR, abi.encodeCall(administration.grantRole, (administration.PRICE_FEED_ROLE(), FEEDER)));
        _requireSuccess(OPERATOR, abi.encodeCall(administration.setPriceQuorum, (2)));
        _requireSuccess(OPERATOR, abi.encodeCall(administration.setTimelock, (DELAY)));
    }

    function testAdminThatIsAFeederCannotForceAPriceAloneUnderAQuorum() external {
        bytes memory input = abi.encodeCall(administration.forcePrice, (1));
        require(!_callLend(OPERATOR, input), "forcePrice: it succeeded without an approval");
        _requireSuccess(OPERATOR, abi.encodeCall(administration.approveForcedPrice, (1)));
        require(!_callLend(OPERATOR, input), "forcePrice: it succeeded with the admin's own approval");
        _requireSuccess(FEEDER, abi.encodeCall(administration.approveForcedPrice, (1)));
        _requireSuccess(OPERATOR, input);
    }

    function testMigrationFeeIsWithinTheFeeRateBounds() external {
        _requireSuccess(OPERATOR, abi.encodeCall(administration.setFeeRate, (200)));
        _requireSuccess(FEEDER, abi.encodeCall(administration.setFeeRate, (200)));
        // The anchor, and 144 virtual bytes at the default bound of 200 satoshis.
        uint56 maxFeeValue = 240 + 144 * 200;
        bytes memory input = abi.encodeCall(custody.migrateDeposit, (_outputId, maxFeeValue + 1));
        require(!_callLend(OPERATOR, input), "migration: feeValue exceeds the cost at maxFeeRate");
        _requireSuccess(OPERATOR, abi.encodeCall(custody.migrateDeposit, (_outputId, maxFeeValue)));
    }

    function testBorrowerCannotWriteOffTheDebtOfAnImpairedDeposit() external {
        // The position has 31 small deposits and a recent large one, and one more small output is unclaimed.
        address borrower = selectAccount(2);
        for (uint256 index = 1; index <= MAX_POSITION_DEPOSITS + 1; ++index) {
            payDepositAddress(2, index > MAX_POSITION_DEPOSITS ? SATOSHIS_PER_COIN - MIN_DEPOSIT_VALUE : 0, 5);
            if (index != 1) lend.claimDeposit(borrower, 0, _payments[index].txid, 0);
        }
        _requireSuccess(borrower, abi.encodeCall(lend.borrow, (35_000e6)));
        chain.reorganizeChain(uint32(MIN_CONFIRMATIONS));
        _requireSuccess(borrower, abi.encodeCall(lend.claimDeposit, (borrower, 0, _payments[1].txid, 0)));
        DepositView[] memory deposits = lend.getPosition(borrower).deposits;
        for (uint256 index; index < deposits.length; ++index) {
            bytes32 outputId = deposits[index].outputId;
            _requireSuccess(borrower, abi.encodeCall(lend.liquidate, (outputId, type(uint256).max, PAYEE_SCRIPT)));
        }
        require(treasury.getVault().writtenOffDebt == 0, "write-off: the borrower caused it");
        _requireSuccess(OPERATOR, abi.encodeCall(treasury.writeOffDebt, (borrower)));
        require(treasury.getVault().writtenOffDebt > 34_000e6, "write-off: the admin's call had no effect");
    }

    function testNoRoleWithdrawsThePoolOfAVault() external {
        require(!_callLend(OPERATOR, abi.encodeCall(treasury.withdrawPool, (OPERATOR, 1))), "withdrawPool succeeded");
        require(!_callLend(OPERATOR, abi.encodeCall(treasury.payLender, (OPERATOR, 1))), "payLender succeeded");
        require(!_callLend(OPERATOR, abi.encodeCall(treasury.writeOffDebt, (_borrower))), "writeOffDebt succeeded");
        (bool succeeded, ) = address(_vault).call(abi.encodeCall(_vault.mintInitialShares, ()));
        require(!succeeded, "mintInitialShares succeeded for another caller than the contract");
        uint256 shareCount = _vault.totalSupply();
        treasury.countDebts(1);
        require(_vault.totalSupply() == shareCount, "countDebts minted the initial shares again");
    }

    function testBorrowerAndLenderLeaveDespiteAPauseAndAStalePrice() external {
        _requireSuccess(OPERATOR, abi.encodeCall(administration.pause, ()));
        _requireSuccess(OPERATOR, abi.encodeCall(administration.setKeyRetired, (0, true)));
        CHEATCODES.warp(block.timestamp + 366 days);
        chain.mineBlocks(1);
        _requireSuccess(_borrower, abi.encodeCall(lend.repay, (_borrower, type(uint256).max)));
        _requireSuccess(_borrower, abi.encodeCall(lend.requestRelease, (_outputId, PAYEE_SCRIPT)));
        chain.setSuperfinalHeight(uint64(block.number));
        require(custody.getPayout(_outputId).status == PayoutStatus.PAYABLE, "release: the payout is not PAYABLE");
        (address lender, uint256 shareCount) = (selectAccount(1), _vault.totalSupply());
        CHEATCODES.prank(lender);
        require(_vault.redeem(shareCount, lender, lender) >= 100_500e6, "redeem: less than the pool and the interest");
    }

    function testNoModuleCanBeInitializedOrUpgradedDirectly() external {
        address implementation = CHEATCODES.deployCode("DolmenLend.sol", abi.encode(_custodyModule));
        address[5] memory targets = [address(lend), implementation, _custodyModule, _administrationModule, _treasuryModule];
        bytes[2] memory inputs = [_encodeInitializer(), abi.encodeCall(lend.upgradeToAndCall, (implementation, ""))];
        for (uint256 index; index < targets.length * inputs.length; ++index) {
            CHEATCODES.prank(OPERATOR);
            (bool succeeded, ) = targets[index / 2].call(inputs[index % 2]);
            require(!succeeded, "modules: a direct call succeeded");
        }
    }

    function testScheduledUpgradeCannotCarryAnotherCall() external {
        address implementation = CHEATCODES.deployCode("DolmenLend.sol", abi.encode(_custodyModule));
        bytes memory input = abi.encodeCall(lend.upgradeToAndCall, (implementation, ""));
        _requireSuccess(OPERATOR, abi.encodeCall(administration.scheduleOperation, (input)));
        CHEATCODES.warp(block.timestamp + DELAY);
        bytes memory attachedInput = abi.encodeCall(administration.pause, ());
        bytes memory otherInput = abi.encodeCall(lend.upgradeToAndCall, (implementation, attachedInput));
        require(!_callLend(OPERATOR, otherInput), "upgrade: it ran a call that was not scheduled");
        otherInput = abi.encodeCall(administration.authorizeCall, (OPERATOR, administration.UPGRADER_ROLE(), keccak256(input)));
        require(!_callLend(FEEDER, otherInput), "upgrade: no role");
        require(!_callLend(OPERATOR, otherInput), "upgrade: a direct call consumed the operation");
        _requireSuccess(OPERATOR, input);
    }

    function _requireSuccess(address sender, bytes memory input) private {
        require(_callLend(sender, input), string.concat("the contract refused ", CHEATCODES.toString(input)));
    }
}
