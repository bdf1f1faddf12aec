package control

import "github.com/sulvane/sunreach/internal/base/format"

func (e *Executor) selectProtocol(version format.Version) {
	if e.protocol = (currentProtocol{e}); version < format.Version4 {
		e.protocol = version3Protocol{e}
	}
}
