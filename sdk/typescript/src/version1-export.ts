import { BinaryReader, base64Decode } from "@bufbuild/protobuf/wire";
import type { LedgerBatch } from "./generated/sunreach/v1/history_pb.js";

/** The size of the format version and the epoch, which precede a cursor's positions. */
const CURSOR_PREFIX_BYTES = 9;
const SEQUENCE_BIT_COUNT = 48n;

/** Returns the sequence number of each shard's next entry. The format is that of a release, so it never changes. */
function parseVersion1Cursor(cursor: string): Map<number, bigint> {
  const positions = new Map<number, bigint>();
  const reader = new BinaryReader(base64Decode(cursor).subarray(CURSOR_PREFIX_BYTES));
  while (reader.pos < reader.len) {
    positions.set(reader.uint32(), BigInt(reader.uint64()));
  }
  return positions;
}

/** Throws if a node of version 1, which has no opening totals, has started a shard's export after its first entry. */
export function checkOpeningTotals(previousCursor: string, batch: LedgerBatch): void {
  if (batch.isLast !== undefined || batch.cursor.length <= CURSOR_PREFIX_BYTES) {
    return;
  }
  const previous = parseVersion1Cursor(previousCursor);
  for (const [shard, sequence] of parseVersion1Cursor(batch.cursor)) {
    const firstId = (BigInt(shard) << SEQUENCE_BIT_COUNT) | 1n;
    if (!previous.has(shard) && sequence > 1n && !batch.entries.some((entry) => BigInt(entry.id) === firstId)) {
      throw new Error(
        `shard ${shard} has pruned entries, and the node cannot report their opening totals until it is upgraded`,
      );
    }
  }
}
