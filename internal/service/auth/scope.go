package auth

import (
	"fmt"
	"slices"
	"strings"

	"github.com/sulvane/sunreach/internal/economy/command"
)

// scopedAudience replaces audience in a token with a Scope. A binary that would ignore the scope so rejects the token.
const scopedAudience = audience + ".scoped"

// issuePlayerTokenName stands in a Scope for the one RPC, besides writes, that a scoped token can be allowed to change anything with.
const issuePlayerTokenName = "issue_player_token"

// Scope limits a token to some of its role's operations. It is their sorted names, between spaces.
// It limits no read. The zero value allows all that the role does.
type Scope string

// ScopeReadOnly allows no operation.
const ScopeReadOnly Scope = "none"

// NewScope returns the scope of a token of role. With neither names nor isReadOnly, that is the zero value.
func NewScope(role Role, names []string, isReadOnly bool) (Scope, error) {
	if isReadOnly {
		if len(names) > 0 {
			return "", fmt.Errorf("operations=%.200q must be empty for a token that only reads", names)
		}
		return ScopeReadOnly, nil
	}
	var allowed []string
	for _, operation := range command.ListOperations() {
		if role.CanWrite(operation) {
			allowed = append(allowed, operation.String())
		}
	}
	if role.CanCall(issuePlayerTokenMethod) {
		allowed = append(allowed, issuePlayerTokenName)
	}
	for _, name := range names {
		if !slices.Contains(allowed, name) {
			return "", fmt.Errorf("operations has %.64q, which role %s cannot execute; its operations are %v", name, role, allowed)
		}
	}
	return Scope(strings.Join(slices.Compact(slices.Sorted(slices.Values(names))), " ")), nil
}

func (s Scope) contains(name string) bool {
	return s == "" || slices.Contains(strings.Fields(string(s)), name)
}

// operationSet is a Scope that is decoded, for the check of each write.
type operationSet [4]uint64

// listExcluded returns the operations that the scope does not allow.
func (s Scope) listExcluded() (excluded operationSet) {
	for _, operation := range command.ListOperations() {
		if !s.contains(operation.String()) {
			excluded[operation/64] |= 1 << (operation % 64)
		}
	}
	return excluded
}

// CanWrite reports whether the principal's role and scope allow operation.
func (p *Principal) CanWrite(operation command.Operation) bool {
	return p.Role.CanWrite(operation) && p.excluded[operation/64]&(1<<(operation%64)) == 0
}

// CanCall reports whether the principal's role and scope allow an RPC. Of those that a
// read-only role cannot call, a scoped token has only Write, and IssuePlayerToken if its scope says so.
func (p *Principal) CanCall(fullMethod string) bool {
	return p.Role.CanCall(fullMethod) && (p.Scope == "" || RoleReadOnly.CanCall(fullMethod) || fullMethod == writeMethod ||
		fullMethod == issuePlayerTokenMethod && p.Scope.contains(issuePlayerTokenName))
}

// DescribeLimits returns the principal's role and any scope, for an error message.
func (p *Principal) DescribeLimits() string {
	if p.Scope == "" {
		return "role=" + string(p.Role)
	}
	return fmt.Sprintf("role=%s and scope=%q", p.Role, p.Scope)
}
