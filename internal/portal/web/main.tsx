import { render } from "preact";
import { useEffect, useState } from "preact/hooks";
import { type Address, createWalletClient, custom, type EIP1193Provider, getAddress, type WalletClient } from "viem";

import { AccountPage } from "./AccountPage.js";
import { shortenHex } from "./amounts.js";
import { describeError } from "./errors.js";
import { openSession, type Session } from "./session.js";
import { Notice } from "./widgets.js";

const steps = [
  ["1. Deposit", "Send bitcoin to your own deposit address. The contract reads it from the Bitcoin chain."],
  ["2. Borrow", "Take DUSD against your deposits, and watch the health of your loan."],
  ["3. Withdraw", "Repay at any time, and have a deposit paid to any address."],
];

function Welcome({ problem, connectWallet }: { problem: string; connectWallet: () => void }) {
  return (
    <main>
      <section class="card welcome">
        <h2>Borrow against your bitcoin</h2>
        <button class="primary" onClick={connectWallet}>
          Connect wallet
        </button>
        {problem && (
          <Notice tone="danger" title="The wallet is not connected">
            {problem}
          </Notice>
        )}
        <ol class="steps">
          {steps.map(([title, text]) => (
            <li key={title}>
              <strong>{title}</strong>
              <p class="hint">{text}</p>
            </li>
          ))}
        </ol>
      </section>
    </main>
  );
}

const getProvider = () => (window as { ethereum?: EIP1193Provider }).ethereum;

function App({ session }: { session: Session }) {
  const [wallet, setWallet] = useState<WalletClient>();
  const [account, setAccount] = useState<Address>();
  const [problem, setProblem] = useState("");
  const selectAccount = ([first]: readonly string[]) => setAccount(first ? getAddress(first) : undefined);
  /** Unlike `requestAddresses`, `getAddresses` opens no dialog, and returns only accounts that were connected before. */
  const connectWallet = async (method: "getAddresses" | "requestAddresses") => {
    const provider = getProvider();
    if (!provider) throw new Error("This browser has no Ethereum wallet. Install one, or open this page in a wallet's browser.");
    // A repeated request could make the wallet send a transaction twice.
    const client = wallet ?? createWalletClient({ transport: custom(provider, { retryCount: 0 }) });
    if (!wallet) provider.on("accountsChanged", selectAccount);
    setWallet(client);
    selectAccount(await client[method]());
  };
  useEffect(() => void connectWallet("getAddresses").catch(() => selectAccount([])), []);
  return (
    <>
      <header>
        <h1>
          <img src="icon.svg" alt="" width="32" height="32" />
          Dolmen Lend
        </h1>
        {account && (
          <code class="chip" title={account}>
            {shortenHex(account)}
          </code>
        )}
      </header>
      {wallet && account ? (
        <AccountPage key={account} session={session} wallet={wallet} account={account} />
      ) : (
        <Welcome
          problem={problem}
          connectWallet={() => void connectWallet("requestAddresses").catch((error) => setProblem(describeError(error)))}
        />
      )}
    </>
  );
}

const page = await openSession().then(
  (session) => <App session={session} />,
  (error) => (
    <main>
      <Notice tone="danger" title="The portal cannot start">
        {describeError(error)}
      </Notice>
    </main>
  ),
);
render(page, document.body.appendChild(document.createElement("div")));
