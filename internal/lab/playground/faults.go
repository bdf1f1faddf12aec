package playground

import (
	"context"
	"errors"
	"fmt"

	"github.com/sulvane/sunreach/internal/lab/cluster"
	"github.com/sulvane/sunreach/internal/operator/console"
	"github.com/sulvane/sunreach/internal/service/auth"
)

// Authorize checks token against the keys in the world's directory, so it works while every node is stopped.
func (p *Playground) Authorize(token string) error {
	principal, err := p.running.GetDirectory().VerifyToken(token)
	if err == nil && (principal.Role != auth.RoleOperator || principal.Scope != "") {
		return fmt.Errorf("%s, expected %s", principal.DescribeLimits(), auth.RoleOperator)
	}
	return err
}

// InjectFault applies a fault to the world.
func (p *Playground) InjectFault(ctx context.Context, fault console.Fault) error {
	return p.running.InjectFault(ctx, cluster.Fault{Kind: cluster.FaultKind(fault.Kind), Target: fault.Target, Peer: fault.Peer})
}

// Repair heals every cut, resumes every running node and restarts the others.
func (p *Playground) Repair(ctx context.Context) error {
	err := p.running.InjectFault(ctx, cluster.Fault{Kind: cluster.FaultHeal})
	for _, node := range p.running.GetWorld().ListNodes() {
		if p.running.Resume(node.ID) != nil {
			err = errors.Join(err, p.running.Restart(node.ID))
		}
	}
	return err
}
