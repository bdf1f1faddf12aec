import { create } from "@bufbuild/protobuf";
import { BinaryReader } from "@bufbuild/protobuf/wire";
import { type Amount, AmountSchema } from "./generated/sunreach/v1/common_pb.js";
import type { CatalogPage } from "./generated/sunreach/v1/economy_service_pb.js";
import type { Player } from "./generated/sunreach/v1/state_pb.js";

/**
 * The client fetches the catalog once it has received this many entries of inventories by name, which a copy would have
 * shortened. The threshold doubles after each fetch that fails, as it does for a player token, or finds no new names.
 */
const MIN_FETCH_THRESHOLD = 10_000;
const MAX_FETCH_THRESHOLD = 2_560_000;

/** A copy of the IDs and names in one catalog. */
interface AssetNames {
  checksum: bigint;
  byId: Map<number, string>;
}

/** Lets the client ask for inventories by asset ID, at a small part of their size. Reads never wait for the catalog. */
export class AssetNameCache {
  #names: AssetNames | undefined;
  #namedCount = 0;
  #threshold = MIN_FETCH_THRESHOLD;
  #isFetching = false;

  constructor(private readonly listAssets: (pageToken: string) => Promise<CatalogPage>) {}

  /** Calls read with the known_name_checksum to send, and returns its result with all stacks in available. */
  async readPlayer(read: (knownNameChecksum: bigint) => Promise<Player>): Promise<Player> {
    const names = this.#names;
    const player = await read(names?.checksum ?? 0n);
    if (names && player.packedStacks.length > 0) {
      player.available = this.#unpackStacks(player.packedStacks, names).concat(player.available);
      player.packedStacks = new Uint8Array();
    } else {
      this.#namedCount += player.available.length;
    }
    if (this.#namedCount >= this.#threshold && !this.#isFetching) {
      void this.#refreshNames();
    }
    return player;
  }

  #unpackStacks(packed: Uint8Array, names: AssetNames): Amount[] {
    const amounts: Amount[] = [];
    for (let reader = new BinaryReader(packed), id = 0; reader.pos < reader.len; ) {
      id += reader.uint32();
      let [asset, quantity] = [names.byId.get(id) ?? `#${id}`, BigInt(reader.int64())];
      if (quantity === 0n) {
        [asset, quantity] = [reader.string(), BigInt(reader.int64())];
        this.#namedCount++;
      }
      amounts.push(create(AmountSchema, { asset, quantity }));
    }
    return amounts;
  }

  async #refreshNames(): Promise<void> {
    this.#isFetching = true;
    const fetched = await this.#fetchNewNames().catch(() => undefined);
    this.#names = fetched ?? this.#names;
    this.#threshold = fetched
      ? Math.max(fetched.byId.size, MIN_FETCH_THRESHOLD)
      : Math.min(2 * this.#threshold, MAX_FETCH_THRESHOLD);
    [this.#namedCount, this.#isFetching] = [0, false];
  }

  /** Returns undefined if the names are current, change between two pages, or the world does not pack stacks. */
  async #fetchNewNames(): Promise<AssetNames | undefined> {
    let page = await this.listAssets("");
    const names: AssetNames = { checksum: page.nameChecksum, byId: new Map() };
    if (names.checksum === 0n || names.checksum === this.#names?.checksum) {
      return undefined;
    }
    for (; page.nameChecksum === names.checksum; page = await this.listAssets(page.nextPageToken)) {
      for (const { id, name } of page.assets) {
        names.byId.set(id, name);
      }
      if (!page.nextPageToken) {
        return names;
      }
    }
    return undefined;
  }
}
