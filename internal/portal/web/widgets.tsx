import type { ComponentChildren } from "preact";
import { encodeQR } from "qr";

export type Tone = "good" | "warning" | "danger" | "info" | "neutral";

export function Notice({ tone, title, children }: { tone: Tone; title: string; children?: ComponentChildren }) {
  return (
    <div class={`notice ${tone}`} role={tone === "danger" ? "alert" : "status"}>
      <strong>{title}</strong>
      {children}
    </div>
  );
}

export function Figure({ name, value, hint }: { name: string; value: string; hint?: string }) {
  return (
    <div data-figure={name}>
      <dt>{name}</dt>
      <dd class="value">{value}</dd>
      {hint && <dd class="hint">{hint}</dd>}
    </div>
  );
}

export function QrCode({ text, label }: { text: string; label: string }) {
  const rows = encodeQR(text, "raw", { border: 4 });
  const path = rows.flatMap((row, y) => row.map((isDark, x) => (isDark ? `M${x} ${y}h1v1h-1z` : ""))).join("");
  return (
    <svg viewBox={`0 0 ${rows.length} ${rows.length}`} role="img" aria-label={label} shape-rendering="crispEdges">
      <path d={path} fill="#000" />
    </svg>
  );
}
