/**
 * Returns a random UUIDv7 idempotency key dated now. Persist the key before sending a write if the write must survive
 * a crash of the caller.
 */
export function newKey(): string {
  return generateKey(Date.now());
}

/** Returns a random key with the given time since the Unix epoch. */
export function generateKey(milliseconds: number): string {
  return formatKey(milliseconds, crypto.getRandomValues(new Uint8Array(16)));
}

/**
 * Returns the UUIDv7 idempotency key of a game event. The same eventTime and eventId give the same key in every process
 * and in the Go client. An event that causes several writes for one player needs an eventId for each.
 */
export async function deriveKey(eventTime: Date, eventId: string): Promise<string> {
  if (!(eventTime.getTime() >= 0)) {
    throw new RangeError(`eventTime=${eventTime} must be a valid time since 1970`);
  }
  const digest = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(eventId));
  return formatKey(eventTime.getTime(), new Uint8Array(digest, 0, 16));
}

/** Overwrites the timestamp, version and variant fields of bytes as RFC 9562 specifies, and formats them. */
function formatKey(milliseconds: number, bytes: Uint8Array): string {
  const view = new DataView(bytes.buffer, bytes.byteOffset);
  view.setBigUint64(0, (BigInt(milliseconds) << 16n) | 0x7000n | BigInt(view.getUint16(6) & 0x0fff));
  view.setUint8(8, 0x80 | (view.getUint8(8) & 0x3f));
  const digits = Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
  return digits.replace(/^(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
}
