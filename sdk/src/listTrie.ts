import { type Hash, type Hex, toRlp } from "viem";

import { requireValid } from "./errors.js";
import { decodeRlp, encodeInteger, readBytes, readList, type RlpItem } from "./rlp.js";

const branchItemCount = 17;

/** Returns the value at `index` of the list whose Merkle Patricia trie has `root`. Each hex digit of a path is a nibble. */
export function findListValue(nodeByHash: ReadonlyMap<Hash, Hex>, root: Hash, index: number, name: string): Hex {
  const absenceMessage = `${name}: the list has no such index`;
  let path = toRlp(encodeInteger(index)).slice(2);
  for (let child: RlpItem = root; ;) {
    // A child is either a hash or, if it is shorter than one, the node itself.
    if (typeof child === "string") {
      requireValid(child !== "0x", absenceMessage);
      const encoding = nodeByHash.get(child);
      requireValid(encoding, `${name}: proof node ${child} is missing`);
      child = decodeRlp(encoding, `${name}: bad proof node`);
    }
    const items = readList(child, `${name}: bad proof node`, 2, branchItemCount);
    if (items.length === branchItemCount) {
      requireValid(path !== "", absenceMessage);
      [child, path] = [items[parseInt(path[0], 16)], path.slice(1)];
      continue;
    }
    // The first nibble has the flags 2 for a leaf and 1 for an odd length. An even key is padded.
    const compactKey = readBytes(items[0], `${name}: the key of a proof node`).slice(2);
    const flags = parseInt(compactKey[0], 16);
    const [isLeaf, key] = [(flags & 2) !== 0, compactKey.slice(flags & 1 ? 1 : 2)];
    requireValid(path.startsWith(key) && isLeaf === (key === path), absenceMessage);
    if (isLeaf) return readBytes(items[1], name);
    [child, path] = [items[1], path.slice(key.length)];
  }
}
