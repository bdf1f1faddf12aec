// Package profile reads and writes client.toml, which holds what a tool needs
// to reach a running world. The file is self-contained, so it can be copied to
// another machine.
package profile

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"

	"google.golang.org/grpc"

	"github.com/sulvane/sunreach/client"
	"github.com/sulvane/sunreach/internal/base/tomlfile"
	"github.com/sulvane/sunreach/internal/base/topology"
)

const formatVersion = 1

// Profile is the content of client.toml.
type Profile struct {
	// Addresses are gRPC addresses of nodes. One reachable node is enough to
	// learn the current topology.
	Addresses []string `toml:"addresses,multiline"`
	// Token is the bearer token of each request.
	Token string `toml:"token,omitempty"`
	// GameServerToken, if set, is for generated load, whose mints would otherwise fill the operator trail.
	GameServerToken string `toml:"game_server_token,omitempty"`
	// AuthorityCertificate is the PEM certificate that signed the nodes' certificates.
	AuthorityCertificate string `toml:"authority_certificate,multiline,omitempty"`
}

type profileFile struct {
	FormatVersion int `toml:"format_version"`
	Profile
}

// Load reads and validates the file at path.
func Load(path string) (*Profile, error) {
	var file profileFile
	if err := tomlfile.LoadVersioned(path, formatVersion, &file); err != nil {
		return nil, err
	}
	if err := file.Validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &file.Profile, nil
}

// Validate checks the addresses and the certificate.
func (p *Profile) Validate() error {
	if len(p.Addresses) == 0 {
		return errors.New("addresses must not be empty")
	}
	for _, address := range p.Addresses {
		if err := topology.ValidateAddress("addresses", address); err != nil {
			return err
		}
	}
	if p.AuthorityCertificate != "" && !x509.NewCertPool().AppendCertsFromPEM([]byte(p.AuthorityCertificate)) {
		return errors.New("authority_certificate does not contain a PEM certificate")
	}
	return nil
}

// Save writes the profile to path, readable only by its owner.
func (p *Profile) Save(path string) error {
	return tomlfile.Save(path, profileFile{FormatVersion: formatVersion, Profile: *p}, 0o600)
}

// GetTLSConfig returns the client's TLS configuration, or nil for plaintext.
func (p *Profile) GetTLSConfig() *tls.Config {
	if p.AuthorityCertificate == "" {
		return nil
	}
	authorities := x509.NewCertPool()
	authorities.AppendCertsFromPEM([]byte(p.AuthorityCertificate))
	return &tls.Config{RootCAs: authorities, MinVersion: tls.VersionTLS13}
}

// GetClientOptions returns the options of a client of this world.
func (p *Profile) GetClientOptions() client.Options {
	return client.Options{Addresses: p.Addresses, Token: p.Token, TLS: p.GetTLSConfig()}
}

// Dial returns a lazily connected gRPC channel to the node at address.
func (p *Profile) Dial(address string) (*grpc.ClientConn, error) {
	return client.Dial(address, p.GetClientOptions())
}
