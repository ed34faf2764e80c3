// SPDX-License-Identifier: UNLICENSED
pragma solidity ^0.8.28;

import {EXTERNAL_CHAIN, IExternalChain} from "../src/IExternalChain.sol";

/// @notice The benchmark's plain mix: keys in a mapping and one call for each, with no library, batch or assembly.
contract PlainWatchlist {
    struct Outpoint {
        bytes32 txid;
        uint32 vout;
    }

    mapping(address account => Outpoint[] outpoints) private _watchlists;

    event UnspentValueSummed(address indexed account, uint256 value);

    function watchOutput(bytes32 txid, uint32 vout) external {
        _watchlists[msg.sender].push(Outpoint(txid, vout));
    }

    function sumUnspentValue(address account) external {
        Outpoint[] storage outpoints = _watchlists[account];
        uint256 value;
        for (uint256 index; index < outpoints.length; ++index) {
            IExternalChain.Output memory output = EXTERNAL_CHAIN.getOutput(outpoints[index].txid, outpoints[index].vout);
            if (output.status == IExternalChain.Status.UNSPENT) value += output.value;
        }
        emit UnspentValueSummed(account, value);
    }
}
