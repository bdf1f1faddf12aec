//go:build !linux

package heap

// hugePageAdvisor does nothing, because only Linux has transparent huge pages.
type hugePageAdvisor struct{}

func (*hugePageAdvisor) adviseGrowth() {}
