package provision

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/sulvane/sunreach/internal/base/topology"
	"github.com/sulvane/sunreach/internal/clients/profile"
	"github.com/sulvane/sunreach/internal/process/node"
	"github.com/sulvane/sunreach/internal/service/auth"
)

const profileTokenLifetime = 90 * 24 * time.Hour

func (d Directory) getAuthorityPath() string { return filepath.Join(string(d), "authority") }

func (d Directory) getKeyRingPath() string {
	return filepath.Join(d.getAuthorityPath(), node.TokenKeysFileName)
}

// IssueToken signs a token with the world's active key.
func (d Directory) IssueToken(claims auth.Claims, lifetime time.Duration) (string, error) {
	ring, err := auth.LoadKeyRing(d.getKeyRingPath())
	if err != nil {
		return "", err
	}
	if claims.Role == auth.RolePlayer {
		world, err := topology.LoadWorld(d.GetWorldPath())
		if err != nil {
			return "", err
		}
		if _, err := world.Regions.ParsePlayer(claims.Subject); err != nil {
			return "", err
		}
	}
	return ring.Issue(claims, lifetime)
}

// VerifyToken checks token against the world's current keys, and the revocations in its nodes' directories, and returns its holder.
func (d Directory) VerifyToken(token string) (*auth.Principal, error) {
	verifier, err := auth.NewVerifier(d.getKeyRingPath())
	if err != nil {
		return nil, err
	}
	paths, err := fs.Glob(os.DirFS(d.GetNodePath("")), "*/"+node.RevocationsFileName)
	if err != nil {
		return nil, err
	}
	for _, path := range paths {
		revocations, err := auth.LoadRevocations(d.GetNodePath(path))
		if err != nil {
			return nil, err
		}
		verifier.SetRevocations(revocations)
		if _, err := verifier.Verify(token); err != nil {
			return nil, err
		}
	}
	return verifier.Verify(token)
}

// issueProfileTokens sets the tokens of target. A renewal adds no game server's token to a profile that has none.
func (d Directory) issueProfileTokens(target *profile.Profile, includesGameServer bool) (err error) {
	target.Token, err = d.IssueToken(auth.Claims{Role: auth.RoleOperator, Subject: "operator"}, profileTokenLifetime)
	if err == nil && includesGameServer {
		target.GameServerToken, err = d.IssueToken(auth.Claims{Role: auth.RoleGameServer, Subject: "bench"}, profileTokenLifetime)
	}
	return err
}

// RenewProfile replaces the operator token in the client profile.
func (d Directory) RenewProfile() error {
	clientProfile, err := profile.Load(d.GetProfilePath())
	if err != nil {
		return err
	}
	if err := d.issueProfileTokens(clientProfile, clientProfile.GameServerToken != ""); err != nil {
		return err
	}
	return clientProfile.Save(d.GetProfilePath())
}

// IsAsymmetricKeyReadable reports whether the directory's topology, or an earlier key, shows that every node reads such a key.
func (d Directory) IsAsymmetricKeyReadable() (bool, error) {
	world, err := topology.LoadWorld(d.GetWorldPath())
	if err != nil {
		return false, err
	}
	ring, err := auth.LoadKeyRing(d.getKeyRingPath())
	return err == nil && (ring.HasAsymmetricKey() || auth.IsAsymmetricKeySupported(world.GetClusterVersion())), err
}

// RotateTokenKey adds a key that signs from now on. Earlier tokens stay valid.
func (d Directory) RotateTokenKey(isAsymmetric bool) error {
	return d.changeKeyRing(func(ring *auth.KeyRing, _ *topology.World) error { return rotateKey(ring, isAsymmetric) })
}

func rotateKey(ring *auth.KeyRing, isAsymmetric bool) error {
	if isAsymmetric {
		return ring.Activate(ring.Add())
	}
	return ring.Activate(ring.AddSymmetric())
}

// RetireTokenKeys removes all keys but the active one, which revokes their
// tokens, and renews the client profile.
func (d Directory) RetireTokenKeys() error {
	hasEarlierKeys := false
	err := d.changeKeyRing(func(ring *auth.KeyRing, _ *topology.World) error {
		hasEarlierKeys = len(ring.Keys) > 1
		ring.Keys = slices.DeleteFunc(ring.Keys, func(key auth.Key) bool { return key.ID != ring.ActiveKeyID })
		return d.RenewProfile()
	})
	if err == nil {
		// Only a token of the saved ring shows a node that it has retired keys.
		err = d.RenewProfile()
	}
	if err == nil && !hasEarlierKeys {
		return errors.New("the world has only its active token key, so no token was revoked; run `sunreach token rotate` first")
	}
	return err
}

func (d Directory) changeKeyRing(change func(*auth.KeyRing, *topology.World) error) error {
	return d.changeSharedFile(node.TokenKeysFileName, func(world *topology.World) (forAuthority, forNodes savedFile, err error) {
		ring, err := auth.LoadKeyRing(d.getKeyRingPath())
		if err == nil {
			err = change(ring, world)
		}
		if err != nil {
			return nil, nil, err
		}
		return ring, ring.OmitPrivateKeys(), nil
	})
}
