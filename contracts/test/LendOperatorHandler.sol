// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {DolmenLend} from "../src/lend/DolmenLend.sol";
import {CHEATCODES} from "../src/testing/Cheatcodes.sol";
import {ACCOUNT_COUNT, LendEnvironment, selectAccount} from "./LendEnvironment.sol";

/// @notice A later version, which appends a variable and writes it during the upgrade.
contract UpgradedLend is DolmenLend {
    bytes32 public appendedWord;

    constructor(address custody) DolmenLend(custody) {}

    function migrateStorage(bytes32 word) external reinitializer(_getInitializedVersion() + 1) {
        appendedWord = word;
    }
}

/// @notice The fuzzer's calls of restricted functions, by senders with and without the role.
abstract contract LendOperatorHandler is LendEnvironment {
    bytes32 private constant ADMIN = 0;
    bytes32 private constant PAUSER = keccak256("PAUSER_ROLE");
    bytes32 private constant PRICE_FEED = keccak256("PRICE_FEED_ROLE");
    bytes32 private constant TREASURER = keccak256("TREASURER_ROLE");
    bytes32 private constant UPGRADER = keccak256("UPGRADER_ROLE");

    /// @notice Funded minus withdrawn tokens.
    int256 public netFunding;
    bool internal _isPaused;
    address private _pauser;
    mapping(bytes32 role => mapping(address account => bool)) private _isGranted;
    address private _upgradedImplementation =
        CHEATCODES.deployCode("LendOperatorHandler.sol:UpgradedLend", abi.encode(_custodyModule));

    function setPrice(uint256 senderSeed, uint256 priceSeed) public {
        uint256 price = 1000e6 << (priceSeed % 7);
        _callLend(OPERATOR, abi.encodeCall(administration.approveForcedPrice, (price)));
        _callRestricted(senderSeed, ADMIN, abi.encodeCall(administration.forcePrice, (price)));
        (price, ) = administration.getPrice();
        _callRestricted(senderSeed, PRICE_FEED, abi.encodeCall(administration.setPrice, (price)));
    }

    function fundPool(uint256 senderSeed, uint48 amountSeed) public {
        uint256 amount = uint256(amountSeed) + 1;
        bytes memory input = abi.encodeCall(treasury.fundPool, (amount));
        if (_callRestricted(senderSeed, TREASURER, input)) netFunding += int256(amount);
    }

    function withdrawPool(uint256 senderSeed, uint256 amountSeed) external {
        uint256 amount = amountSeed % (token.balanceOf(address(lend)) + 1);
        bytes memory input = abi.encodeCall(treasury.withdrawPool, (OPERATOR, amount));
        if (amount != 0 && _callRestricted(senderSeed, TREASURER, input)) netFunding -= int256(amount);
    }

    /// @dev It pauses for a quarter of the values of `pauseSeed`, so that most calls find the contract unpaused.
    function togglePause(uint256 senderSeed, uint256 pauseSeed) external {
        if (!_isPaused && pauseSeed % 4 != 1) return;
        bytes memory input = abi.encodeCall(_isPaused ? administration.unpause : administration.pause, ());
        if (_callRestricted(senderSeed, PAUSER, input)) (_isPaused, _pauser) = (!_isPaused, _selectSender(senderSeed));
    }

    function changeSettings(uint256 senderSeed, uint16 interestRateBps) external {
        bytes32 expectedHash = _hashLoanBook();
        _callRestricted(senderSeed, ADMIN, abi.encodeCall(administration.setParameters, (_buildParameters(interestRateBps))));
        _callRestricted(senderSeed, ADMIN, abi.encodeCall(administration.addCustodianKey, (CUSTODIAN_KEY)));
        require(_hashLoanBook() == expectedHash, "solvency: a new interest rate or key changed the loan book");
    }

    function toggleRole(uint256 senderSeed, uint256 roleSeed, uint256 accountSeed) external {
        bytes32 role = [ADMIN, PAUSER, PRICE_FEED, TREASURER, UPGRADER][roleSeed % 5];
        address account = selectAccount(accountSeed);
        bytes memory input = _isGranted[role][account]
            ? abi.encodeCall(administration.revokeRole, (role, account))
            : abi.encodeCall(administration.grantRole, (role, account));
        if (!_callRestricted(senderSeed, ADMIN, input)) return;
        _isGranted[role][account] = !_isGranted[role][account];
        if (role == PAUSER && account == _pauser) _isPaused = false;
        require(lend.paused() == _isPaused, "pause: it must end exactly if its sender loses the role");
    }

    function upgradeImplementation(uint256 senderSeed, bytes32 word) external {
        (bytes32 expectedBookHash, bytes32 expectedSettingsHash) = (_hashLoanBook(), _hashSettings());
        bytes memory migration = abi.encodeCall(UpgradedLend.migrateStorage, (word));
        if (_callRestricted(senderSeed, UPGRADER, abi.encodeCall(lend.upgradeToAndCall, (_upgradedImplementation, migration)))) {
            require(UpgradedLend(address(lend)).appendedWord() == word, "upgrade: the migration did not run");
        }
        require(_hashLoanBook() == expectedBookHash, "upgrade: the loan book changed");
        require(_hashSettings() == expectedSettingsHash, "upgrade: the settings changed");
        require(!_callLend(OPERATOR, _encodeInitializer()), "upgrade: initialize succeeded again");
    }

    /// @dev `input` must be valid, so that the call succeeds exactly if its sender has `role`.
    function _callRestricted(uint256 senderSeed, bytes32 role, bytes memory input) private returns (bool succeeded) {
        address sender = _selectSender(senderSeed);
        succeeded = _callLend(sender, input);
        require(succeeded == (sender == OPERATOR || _isGranted[role][sender]), "access control: success differs from the role");
    }

    function _hashLoanBook() private view returns (bytes32 hash) {
        hash = keccak256(abi.encode(custody.listPayouts(0, type(uint256).max), custody.listPayments(0, type(uint256).max)));
        for (uint256 index; index < ACCOUNT_COUNT; ++index) {
            hash = keccak256(abi.encode(hash, lend.getPosition(selectAccount(index))));
        }
    }

    function _hashSettings() private view returns (bytes32) {
        (uint256 price, uint256 age) = administration.getPrice();
        bytes memory script = lend.getDepositScript(OPERATOR, administration.getKeyVersion());
        bool isPaused = lend.paused();
        return keccak256(abi.encode(administration.getToken(), administration.getParameters(), isPaused, price, age, script));
    }

    function _selectSender(uint256 seed) private pure returns (address) {
        return seed % 2 == 0 ? OPERATOR : selectAccount(seed / 2);
    }
}
