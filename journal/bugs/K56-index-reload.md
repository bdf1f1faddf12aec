# K56: the index takes tens of seconds to reload

Closed without a change: snapshots are paced on purpose, no promise bounds the time of a reload, and every search meanwhile is relayed to a complete
index or names its `missing_regions`. A faster reload is speed work.
