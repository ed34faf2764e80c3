# A first reader follows the manual

A model that had not seen the project was given README.md and `docs/` at 8e3406de, and no source code. This is one model's trial, not a study of human users.
It ran in a network namespace on 2 cores of a busy shared machine, without internet access. The times are wall times, with warm build caches. A model reads and types far faster than a person, so they mostly show how long the commands wait.

| Task | Result | Time |
|---|---|---|
| Build, then write, deploy and call a new contract, and get a verified receipt with the SDK. The contract compares an address's balance with a goal. | Done | 2.5 minutes |
| Set up four validators in separate directories on the simulator, check them, and send a transaction | Done | 1 minute |
| Deploy Dolmen Lend there, with 3 signers, a custodian, 3 price feeds, a liquidator and the portal. Deposit, borrow, repay and release until the payout is paid. | Done | 1.5 minutes |
| Set up four validators on btcd, until a block is superfinal | Done at the second attempt | 1 minute |

Not tried: `make dist`, systemd, a browser, a liquidation, and the tutorial's `forge` commands, for which there was no native compiler. The reader used solc-js and `cast send --create` instead.

## Steps that failed or had to be guessed

| Step | What happened | Change |
|---|---|---|
| Compile with forge | It needs a compiler, which it normally downloads. The tutorial did not say so, and had no link to Foundry. | The tutorial says both, and names `FOUNDRY_SOLC`. |
| Use `ExternalAddress` | The import path, the enum's name and the arguments of `computeScriptHash` were guessed, correctly. | The library's page gives them. |
| Use the SDK beyond a devnet | The only example that sends uses viem's `localhost`, whose chain ID no other network may have. | The SDK's page defines a chain. |
| Collect the validator files | All are named `validator.json`, but the command reads `validators/*.json`. | Step 2 says to rename them. |
| `pinchain genesis` on a new btcd | **Failed** with "it is still syncing". The node had no mined block. | The setup page says to mine first, and links to the btcd command. |
| Fund the anchor wallets | No amount was given, and the one-machine example left the wallets empty. The operator's page did not say that payouts need them. | The example funds them, and both pages give the consequence. |
| Check the network, and send a transaction | The setup page had no such step. No page listed the rows of `pinchain status`. | A fifth step, and a table of the rows |
| Fund the fee wallet | "Several small payments" gave no amount. | An amount, and the reason for several |
| Run a price feed in a rehearsal | There was no source to use. The reader served a file. | The operator's page does the same. |
| Repay in full outside a devnet | **Failed** with `ERC20InsufficientBalance`. So did the borrower page's remedy, `lend mint 1 0`, which needs a devnet and the token's owner. | The operator's test lists its commands, with the admin's `mint`. The borrower's page says where the interest comes from. |
| Read `lend payouts` | It printed `paid, recorded in block 823` for the block that created the payout. The manual uses "record" for the later call that stores the outcome. | It prints `created in block`. |

No command lost data or gave a wrong amount.

## Sentences

About 55 sentences on 16 pages were not clear at the first reading, and were rewritten. Most had one of three faults:

- A pronoun or an ordinal stood for something far away: "If `pinchain_full_blocks_total` rises, it is the last."
- A rule lacked its reason or its consequence: "Never pay from other coins."
- A term was used before its definition. *Key version* was in neither the glossary nor Dolmen Lend's terms.

## Check

A script then extracted the new commands from the setup page's one-machine example and from steps 2, 7 and 8 of the operator's page, and ran them with the price file and the SDK's chain definition. All succeeded in one run.
The release took 16 Bitcoin blocks to read as paid. A first claim through the portal's HTTP API granted 0.01 native tokens. CI does not run these commands, unlike the tutorial's.
