package search

import (
	"math"

	"github.com/sulvane/sunreach/internal/base/topology"
)

// valueRange has the values from lower to upper, inclusive.
type valueRange struct{ lower, upper int64 }

// valueBox has a range of each order's values.
type valueBox [orderCount]valueRange

var emptyBox = valueBox{{math.MaxInt64, math.MinInt64}, {math.MaxInt64, math.MinInt64}}

func (r *valueRange) extend(lower, upper int64) {
	r.lower, r.upper = min(r.lower, lower), max(r.upper, upper)
}

func (r *valueRange) overlaps(keys *keyRange) bool {
	return r.lower <= keys.upper.Value && keys.lower.Value <= r.upper
}

// summary describes at least the live entries of a subtree, so that a search can skip it unread. A compaction makes it exact again.
type summary struct {
	box        valueBox
	regions    topology.RegionSet
	categories categorySet
	shards     shardSet
}

// computeSummary reads the entries of a leaf, or the summaries of the children of an inner node.
func (x *Index) computeSummary(source *node) summary {
	computed := summary{box: emptyBox}
	if inner := source.inner; inner != nil {
		for index := range inner.children {
			current := &inner.children[index]
			for by := range orderCount {
				computed.box[by].extend(current.box[by].lower, current.box[by].upper)
			}
			computed.regions, computed.categories = computed.regions|current.regions, computed.categories|current.categories
			computed.shards.addAll(&inner.shards[index])
		}
		return computed
	}
	prices, closings, entries := emptyBox[orderPrice], emptyBox[orderClosing], source.getEntries()
	// Each loop keeps its results in registers.
	for index := range entries {
		values := &entries[index].values
		prices = valueRange{min(prices.lower, values[orderPrice]), max(prices.upper, values[orderPrice])}
		closings = valueRange{min(closings.lower, values[orderClosing]), max(closings.upper, values[orderClosing])}
	}
	var categories categorySet
	for index := range entries {
		categories |= x.categories.getAssetSet(entries[index].asset)
	}
	var regions topology.RegionSet
	for index := range entries {
		shard := getListingShard(entries[index].listingID)
		regions = regions.With(shard.Region())
		computed.shards.add(shard)
	}
	computed.regions, computed.categories = regions, categories
	computed.box = valueBox{orderPrice: prices, orderClosing: closings}
	return computed
}

// summarizeRoot recomputes the parts of a summary that a root has.
func (x *Index) summarizeRoot(root *node) {
	computed := x.computeSummary(root)
	root.box, root.regions = computed.box, computed.regions
}

func (x *Index) summarizeChild(parent *innerNode, index int) {
	target := &parent.children[index]
	computed := x.computeSummary(&target.node)
	target.box, target.regions, target.categories, parent.shards[index] = computed.box, computed.regions, computed.categories, computed.shards
}

// includeEntry extends the node's part of its summary.
func (n *node) includeEntry(added *entry) {
	for by := range orderCount {
		n.box[by].extend(added.values[by], added.values[by])
	}
	n.regions = n.regions.With(topology.GetObjectRegion(added.listingID))
}
