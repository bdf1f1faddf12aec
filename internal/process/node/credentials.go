package node

import (
	"crypto/tls"
	"fmt"

	"github.com/sulvane/sunreach/internal/platform/transport"
	"github.com/sulvane/sunreach/internal/service/auth"
)

// Credentials are the contents of the files that a Config names.
type Credentials struct {
	peerTLS, apiTLS *tls.Config
	verifier        *auth.Verifier
}

// LoadCredentials reads the certificates and token keys, and checks that the
// peer certificate is valid for this node.
func (c *Config) LoadCredentials() (loaded Credentials, err error) {
	if loaded.peerTLS, err = c.TLS.LoadPeerConfig(transport.GetCertificateName(c.NodeID)); err != nil {
		return Credentials{}, err
	}
	if loaded.apiTLS, err = c.TLS.LoadAPIConfig(); err != nil {
		return Credentials{}, err
	}
	if loaded.verifier, err = auth.NewVerifier(c.Auth.TokenKeysFile); err != nil {
		return Credentials{}, fmt.Errorf("auth.token_keys_file: %w", err)
	}
	return loaded, nil
}
