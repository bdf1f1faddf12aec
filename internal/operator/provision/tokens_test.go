package provision

import (
	"errors"
	"path/filepath"
	"testing"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/process/node"
	"github.com/sulvane/sunreach/internal/service/auth"
)

func TestVerifyTokenAppliesTheRevocationsOfAnyNode(t *testing.T) {
	directory := Directory(t.TempDir())
	world, err := topology.BuildWorld([]topology.RegionSpecification{{Name: "europe", Machines: []topology.Machine{{Host: "a"}, {Host: "b"}, {Host: "c"}}}})
	if err = errors.Join(err, directory.Initialize(world, Options{})); err != nil {
		t.Fatal(err)
	}
	for subject, isRevoked := range map[string]bool{"contractor": true, "support": false} {
		token, err := directory.IssueToken(auth.Claims{Role: auth.RoleOperator, Subject: subject}, time.Hour)
		revocations := new(auth.Revocations).Merge([]auth.Revocation{auth.NewSubjectRevocation("contractor", time.Now())})
		if err = errors.Join(err, revocations.Save(filepath.Join(directory.GetNodePath("europe-1-b"), node.RevocationsFileName))); err != nil {
			t.Fatal(err)
		}
		if _, err := directory.VerifyToken(token); (err != nil) != isRevoked {
			t.Errorf("subject=%s has error=%v, expected isRevoked=%v", subject, err, isRevoked)
		}
	}
}
