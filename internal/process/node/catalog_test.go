package node

import "testing"

func TestPolledCatalogIsReplacedByOneWithFewerAssets(t *testing.T) {
	lost, restored := newStateWithAssets(t, 3).GetCatalog(), newStateWithAssets(t, 2).GetCatalog()
	n := &Node{}
	for name, install := range map[string]func(){"poll": func() { n.installPolledCatalog(restored) }, "replica": func() { n.installCatalog(restored) }} {
		n.installPolledCatalog(lost)
		if install(); n.GetCatalog() != restored {
			t.Errorf("%s: the node has kept the lost catalog", name)
		}
	}
	n.installCatalog(lost)
	if n.installCatalog(restored); n.GetCatalog() != lost {
		t.Error("a lagging replica has replaced the catalog of another")
	}
}
