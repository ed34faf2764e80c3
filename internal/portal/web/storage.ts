// The browser's storage may be disabled or full. The page then keeps its values only until it is closed.

const valueByKey = new Map<string, unknown>();

export function readStoredValue<Value>(key: string): Value | undefined {
  try {
    return (valueByKey.get(key) ?? JSON.parse(localStorage.getItem(key) ?? "null") ?? undefined) as Value | undefined;
  } catch {
    return undefined;
  }
}

export function storeValue(key: string, value: unknown): void {
  try {
    localStorage.setItem(key, JSON.stringify(value));
    valueByKey.delete(key);
  } catch {
    valueByKey.set(key, value);
  }
}
