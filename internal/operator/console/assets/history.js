// Turns the nodes' cumulative counters into rates and percentiles per sample.

import { sumBy } from "./format.js";

const MAX_SAMPLE_COUNT = 60;

/** Returns the upper bound of the bucket with the 99th percentile. Bucket i ends at 2^(i/4) microseconds. */
function computeP99Milliseconds(histograms) {
  let remainingCount = 0.99 * sumBy(histograms.flat(), (count) => count);
  if (remainingCount === 0) {
    return undefined;
  }
  for (let index = 0; ; index++) {
    remainingCount -= sumBy(histograms, (histogram) => histogram[index] ?? 0);
    if (remainingCount <= 0) {
      return 2 ** (index / 4) / 1000;
    }
  }
}

/** Returns undefined if the node was down or has restarted between the two reports. */
function computeNodeRates(previous, current) {
  const seconds = (current.timestamp - previous?.timestamp) / 1e6;
  if (!previous?.is_up || !current.is_up || seconds <= 0 || current.cpu_seconds < previous.cpu_seconds) {
    return undefined;
  }
  const computeRate = (field) => Math.max(0, current[field] - previous[field]) / seconds;
  return {
    writeRate: computeRate("write_count"),
    readRate: computeRate("read_count"),
    coreCount: computeRate("cpu_seconds"),
    histogram: current.latency_buckets.map((count, index) => Math.max(0, count - (previous.latency_buckets[index] ?? 0))),
  };
}

function combineRates(rates) {
  return {
    writeRate: sumBy(rates, (rate) => rate.writeRate),
    readRate: sumBy(rates, (rate) => rate.readRate),
    p99: computeP99Milliseconds(rates.map((rate) => rate.histogram)),
  };
}

export class History {
  /** The latest response of api/overview. */
  overview;
  /** Oldest first. Each has world, regions and nodes, the last two by name, and supply unless that is partial. */
  samples = [];

  addOverview(overview) {
    if (this.overview) {
      const previousNodes = new Map(this.overview.nodes.map((node) => [node.name, node]));
      const nodes = new Map(overview.nodes.map((node) => [node.name, computeNodeRates(previousNodes.get(node.name), node)]));
      const combineNodes = (selected) => combineRates(selected.map((node) => nodes.get(node.name)).filter(Boolean));
      const isComplete = overview.conservation.checked_shard_count === overview.conservation.shard_count;
      this.samples.push({
        nodes,
        world: combineNodes(overview.nodes),
        regions: new Map(overview.regions.map((name) => [name, combineNodes(overview.nodes.filter((node) => node.region === name))])),
        supply: isComplete && new Map(overview.supply.map(({ asset, minted, sunk }) => [asset, Number(minted) - Number(sunk)])),
        undeliveredCount: sumBy(overview.links, (link) => link.unacknowledged_count),
      });
      this.samples = this.samples.slice(-MAX_SAMPLE_COUNT);
    }
    this.overview = overview;
  }

  /** Returns a phrase such as "6 shards do not serve", or undefined if the totals of every shard are current. */
  describeMissingShards() {
    const count = this.overview.conservation.shard_count - this.overview.conservation.checked_shard_count;
    return count === 0 ? undefined : `${count} ${count === 1 ? "shard does" : "shards do"} not serve`;
  }

  /** Returns "at least " if a shard of regions has no leader, because only leaders report their outboxes. */
  getOutboxPrefix(regions = this.overview.regions) {
    return this.overview.shards.some((shard) => !shard.leader && regions.includes(shard.name.split("/")[0])) ? "at least " : "";
  }

  getRegionRates(name) {
    return this.samples.at(-1)?.regions.get(name) ?? {};
  }
}
